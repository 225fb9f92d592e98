# store-22: A restarted store with a constant lag never served

Found by a model that investigated why a store had not caught up under continuous edits of 6 MB.

**Symptom.** While edits continued, a restarted store whose feed was 600 ms behind the log stayed `recovering`.

**Cause.** A copy had caught up only once it reached a position that had been the log's end at most 250 ms earlier. A running store may lag by
more than that and still serves, since each read names the position that it needs.

**Fix.** The limit doubles, up to 8 s, whenever the copy's lag has not fallen since the last check.

**Cost.** A store can be `serving` with a lag of up to 8 s. Clients prefer the other copies meanwhile.

**Tests.** `MajorityReadTest.restartedStoreServesAlthoughItsLagIsConstant` failed without the fix.

**The edits of 6 MB** have another cause, which remains. Four players overwrote 3 MiB of a chunk as fast as they could, about 11 times a second,
on 32 cores with a load average of 130-170. The log dropped the records of a store that was down for 3 s. That store replayed 10 records a second from its
peers, and had not caught up after 90 s. A replay applies such records one at a time and writes the chunk after each
([store-9](store-9.md)). Only a faster replay or slower edits would end it, and one store must not slow edits. No edit is lost, and status
shows the missing copies.
