# store-37: a partition stays stopped if its third copy was never flushed

**Open.** In seed 440005124, one store gets wrong rows, and another crashes 2.3 s after the world's creation, with a `flush_interval` of 3 s. The two remaining copies of a partition
differ, so it stops, as it should. The crashed store returns after 3.2 s, but answers the comparison with `NoCopy`, presumably because it had not flushed that copy yet.
It cannot fetch one from peers that are suspect, so nothing decides between them. Nothing is deleted, and an operator must choose a branch.

**Wrong guess: that the log had replaced the store.** The seed's `store_replacement_timeout` is five minutes.

Not tried: flushing a new copy before it counts as verified, or building it from the records that the log retains.

**Test.** `ComparisonTest.decidesDisputeWithThirdCopyThatWasNeverFlushed` is an expected failure. It replaced a test of that seed, which passed after an unrelated change of the servers' timing.
