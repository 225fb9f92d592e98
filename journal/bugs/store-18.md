# store-18: A changing chunk found no majority with one store down and another slow

Found by a model-run tester.

**Symptom.** One store was down, and a second lagged by 1.1-2.4 s or had a round trip of 0.9-1.2 s. Every edit of a chunk with a running machine
expired, and its view did not load, although both copies were right.

**Cause.** Two copies of a changing resource agree only if both answer at one position. The lead of that position was at most 750 ms, and a
store waited for it for at most 1 s. A slower copy missed it in every round.

**Fix.** While the answers differ only as their positions explain, the first repetition waits until the lagging copy has reached the other's
position, and the limit on later rounds doubles, up to 16 s. Copies that contradict each other keep the limit of 1 s. The log's rate is
measured between the reports of two positions, because a round that a lagging copy prolongs gave a wrong rate.

**Cost.** A read that has missed several rounds can take seconds longer after the slow store has recovered.

**Tests.** `MajorityReadTest.readsChangingResourceWhileOneCopyIsDownAndOneIsSlow` failed in 5 of its 7 cases without the fix, and
`readsChangingResourceFromLaggingCopyThatCompactsDifferently` in all 3.
