# A slow exact comparison started again for ever

Found by an independent, model-run tester. With a terrain plug-in of 12 ms per chunk, or with 32 rounds on busy cores, a page took over 30 s. The round was cancelled and repeated from its start, so the copies were never served or replaced.

**Cause.** A page was bounded by bytes and resources, but not by time. A round's progress was its own finished pages, so waiting behind other rounds counted as a stall.

**Fix.** A page ends after 250 ms, which also bounds the work of a cancelled round, and the pages of `world branches`. A round reports the pages of all of its store's rounds as progress.

**Tests.** `PageHasherTest`, and `ComparisonAvailabilityTest.endsRoundsThatWaitBehindOtherRounds`.
