# rule-15: A conveyor ring moved an item across two links in one step

Found by the independent, model-run tester `sdk`. A single item in a ring of three chests was never in the first one.

**Cause.** Links run from the last to the first, so that none moves an item that has just arrived. A ring has no such order.

**Fix.** A step records what each container has received, and that item stays.

**Test.** `FullContainerTest.movesItemAcrossOneLinkOfRingPerStep`, which failed before the fix for rings of two and three.

The model-run tester `v2` found the same in a chain that lists a container twice, and wrote that fix and its test,
`movesItemAcrossOneLinkIfContainerIsListedTwice`.
