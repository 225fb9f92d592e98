# core-21: One host's wrong clock stopped block updates and machines

Found by the independent, model-run tester `u1`. A worker and a lock replica started on a host whose clock was 1 h ahead. After the clock was corrected, 7 of 12 areas made no step.

**Cause.** The [comparison of clocks](core-14.md) counted that host twice, and ended with the first majority of answers.

**Fix.** Only lock replicas vote, and the worker's clock breaks a tie. If the first majority differs by over 1 s, the worker waits up to 3 s for the others.

**Limit.** If most lock replicas' clocks are ahead together, stored ticks still lie in the future. A machine keeps only its latest gap between steps, so after
a second pause under the wrong clock it waits, like block updates, until that time.

**Test.** The case `WORKER LOCK` of `WorkerClockTest`, which failed before the fix.
