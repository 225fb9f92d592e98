# hang-22: Reads of released leases accumulated while a partition was unreadable

Suspected by a model that reviewed majority reads, and reproduced in the simulator.

**Symptom.** Two of three stores were down, and edits of one chunk expired alternately on two workers. After 400 edits the workers had 400
reads pending, and sent them all once the stores returned.

**Cause.** Each grant of a lease starts a read, which is retried until it succeeds. Releasing the lease only made its answer be ignored. The other
callers have limits: 256 per partition for queries, one per area for machines, and views cancel theirs.

**Fix.** A worker abandons the read of a lease that it releases or loses. A queued read is dropped. One of a partition's 64 active reads
keeps its slot until it ends or would be queued again, so that a slow store gets no more requests than before.

**Cost.** One reference per lease.

**Test.** `AbandonedReadTest` counted 245 reads without the fix, against a limit of 148.
