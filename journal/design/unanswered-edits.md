# Edits without an answer

## Problem

In run 6 of [scale.md](scale.md), a pipelined edit got no answer for 2 minutes. No session expired, the lock service had
no waiters, and gateways kept suspending three workers and the next two substitutes of each.

**Wrong guess: overload or a lost request.** A gateway suspends a worker only if that worker completes nothing for it, so
those links were nearly idle. The pattern also has a period: a suspension lasts 5 s and a stall 2.5 s, so one waiting
player visits exactly three workers in a cycle. The simulator could not show this, because it had at most four workers,
and gateways suspend nobody when most workers stall.

## Reproduction

`SlowResourceTest` has eight workers, and delays every load. Times are simulated.

| Case | Before | After |
|---|---|---|
| 100 pipelined edits on chunks that never load | No answer in 60 s | All `EXPIRED` within 9 s |
| 4 players with 50 edits each; loads take 3.5 s | Unanswered after 60 s | All saved |
| Two workers contend for a chunk that loads in 2.3 s | `EXPIRED` | Both saved |

## Causes and fixes

1. An edit expires after 8 s, but the gateway closed the connection after 2.5 s, so no reply could arrive. The gateway
   now pings a silent worker. One that can commit answers, and is then not suspended: a substitute would wait for the
   same resources.
2. Each suspected worker kept its copy of the backlog, and the copies competed for the player record. A closed
   connection's backlog is now dropped.
3. A resend after 4 s queued behind its original, so each timeout lengthened the queue. It now replaces the original.
4. Deadlines of a backlog added up: 15 edits took 2 minutes. Behind an expired edit, they now count from the arrival.
   The first version of this expired one edit per tick, 13 s for 100.
5. After 2 s without progress an edit dropped its pins, so contending workers each surrendered a slow resource before it
   had loaded. Leading pins that are still loading now stay.

Why a resource was slow in run 6 is unknown, since the logs were not kept. The match is in the symptoms only.
