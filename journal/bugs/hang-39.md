# hang-39: removing many chests stalled all stores

**Found by** an independent, model-run tester.

**Symptom.** One legal edit that removed 4,500 filled chests kept every store's event loop busy for over 10 s.

**Cause.** For each slot, `DeltaValidator` searched all earlier mutations for a change of its container.

**Fix.** It keeps the changed containers' sizes in a map. Three more scans of that kind are gone: `QuotaLedger` counted a chunk's containers
for each new one, `EntityTable.findKey` visited all entities for an absent id, and each crossing visited all departures.

**Limit.** A resource's containers, machines and custom keys are sorted arrays, so an insertion still moves the later entries. That took up to 6 µs in a
chunk with 50,000 containers, which is about the most that fit, or 0.8 s for the largest delta.

**Cost.** A worker keeps a second index of a chunk's departures.

**Tests.** `DeltaValidatorTest.readsEachMutationOnce` fails without the fix. `EntityTableTest.indexesMatchScansAfterRandomMutations` checks the new indexes.
