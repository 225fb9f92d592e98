# access-14: overwriting block data cost nothing

**Found by** an independent, model-run tester.

**Symptom.** A player who overwrote 100 kB of block data wrote up to 45 times the documented bound, and so displaced everybody's audit records.

**Cause.** An edit's cost was derived from the total for its size limit. That total omits block data, through a `default` branch.

**Fix.** `MutationSizes` names every type of mutation, and the cost has its own total. Block data stays outside the limit of 4 MiB, so no legal edit fails.

**Cost.** Block data costs 1 per KiB, like other data.

**Test.** `WriteCostTest` of the engine fails without the fix for private and public block data.
