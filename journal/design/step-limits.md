# Limits on steps

Machines, entities and block updates had quotas on their number at most. One player could write megabytes a second through them
([access-16](../bugs/access-16.md)), or give the stores more work than they could do ([hang-38](../bugs/hang-38.md), [hang-40](../bugs/hang-40.md)).
Alternatives without numbers were compared by reasoning only.

## Budgets

A step pays for its encoded deltas, after it has run. The payer is its owner, or else its area.

- One budget for a player's edits and steps would let mobs that a plug-in gives to a player reject that player's edits.
- A budget per chunk is too loose: the water of access-16 covered about 30 chunks, and a chunk must be allowed hundreds of updates a second.
- Storing the causing player in each pending update needs a new format, and a chain of updates that two players feed has no single cause.
- An area has three budgets, so that its water cannot stop its administrator's machines.

Steps are due in a fixed order, so a plain token bucket starves the later ones. The last second of a budget is therefore reserved for sources
that have had no step in the current round (`RoundRobinGate`).

## Lag

Bytes do not show a store's work: in hang-40 a delta of 50 bytes needed a load of 2 MB. So a worker measures time, with a majority read at
its last commit position. That needs no new message, and covers slow paths that are still unknown. It reads an id that is never written, because
copies of a busy resource disagree and are asked again.

- Probing every partition would double the reads of a load with one slow machine per chunk. A worker probes the partition with the most unprobed deltas, four times
  a second, and 80 times while any lags.
- Skipping only while a probe is overdue lets each resumption run at the full rate for 0.75 s. With stores ten times too slow, that is a backlog of 7 s.
  So a slow probe also sets a window of unconfirmed deltas, which shrinks and grows with later probes' delays.
- The first window aimed at a latency of 200 to 400 ms. A login needs several reads in sequence, and took 1.36 s in `StepLimitTest`. The aim is now 100 ms above
  the lowest latency seen, and every login there takes under a second.
- A refused machine step was first skipped. `MachineLoadTest` then lost 175 of 1,200 steps of slow timers to a stall of 2 s, so it is now retried until the next is due.
- A window has no limit at first, or synchronized machines would be skipped on healthy stores. So the first overload still builds a backlog once.

A lagging partition skips the steps of all its players, and not only those of the one who caused the lag.
