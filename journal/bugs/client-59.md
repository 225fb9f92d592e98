# client-59: entities, others' changes of a record and game messages ignore a slow link's pacing

**Found by** independent, model-run testers, as client-59, client-63 and client-67. On 128 to 512 kbit/s, moving entities, a stranger's repeated trade offers
or a stranger's chat delayed replies by 2 to 12 s, and no further chunk arrived.

**Cause.** Only chunks and nearby players asked `LinkPacer` for capacity. The three others stopped only at a backlog in the gateway's own queue, when the link's queue was long full.
They counted as unconfirmed output, so snapshots never had a free window.

**Fix.** All three use [one shared capacity](../design/shared-link-capacity.md). Entities and the record wait as their latest state, and are reported as stale. Messages wait in a queue of 128 KiB.

**Cost.** On a link that cannot carry them, messages arrive late, and those beyond the queue are dropped. A burst of entity changes that exceeds the window takes several frames.

**A gap, found by the fix's tester.** Each compaction of the queue moved the departures to its end, so removed entities stayed visible for as long as others filled the link.
They now keep their index (`removesEntityWhileMovingEntitiesFillLink`).

**Tests.** `SlowLinkOutputTest.pacesFirstLoadOfEntities`, `pacesMovingEntities`, `pacesChangesThatOthersMakeToRecord` and `pacesGameMessages`.
`hidesNoEntityWhoseArrivalWaitsForLink` covers a crossing whose halves are in different frames.
