# access-11: A looping block delayed the other blocks of its chunk

A regression of [access-9](access-9.md), found by a model-run tester. A block beside a looping one was updated once in 30 s.
With over 1,024 waiting updates, the chunk's other rules did not run either.

**Cause.** A chunk was one caller. Deferred updates stayed at the head of the chunk's queue, of which each tick ran the first 1,024.

**Fix.** Each block is a caller. While one is suspended, the others of its chunk run with the short limit of
[access-10](access-10.md). A chunk's next visit continues behind the deferred updates.

**Rejected design.** Suspending only the block is simpler, but brings access-9 back: each block of one edit costs a full timeout.

**Cost and limits.** A block whose update takes over 10 ms still waits for the suspension's end.

**Test.** `RuleSuspensionTest.updatesOtherBlocksInChunkOfLoopingBlock` and `DeferredBlockUpdateTest`, which both failed before the fix.
