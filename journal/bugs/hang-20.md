# hang-20: A wrong copy and a lagging one left a changing chunk unreadable

Suspected by a model that reviewed majority reads, and reproduced in a unit test.

**Symptom.** One store had a wrong row, and the third lagged by 1.7 s or more. A read of that chunk did not end while edits of it continued.

**Cause.** The two current copies contradicted each other, and ended each round without the third. That one waited at most 1 s for the round's
position, and then answered at its own, for which no other copy had voted. No copy was contradicted twice, so no comparison started either.

**Fix.** While copies contradict each other, one that has not reached the previous round is asked for the last position that the others
have reported, and waits up to 16 s for it. A call keeps 64 digests instead of 16, which covers that time.

**Cost.** None for a read whose copies agree.

**Test.** `MajorityReadTest.readsChangingResourceWhileOneCopyIsWrongAndOneLags` failed in 3 of its 5 cases without the fix.
