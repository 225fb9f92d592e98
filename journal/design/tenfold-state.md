# The tenfold state on one machine

The first full tenfold run died in its set-up (scale.md, run 6). These rehearsals kept its state, 2 million timers,
25,100 chains and 375,806 containers in 2400 x 2400 chunks, and reduced the load. They ran on 24 shared cores with 6
stores. Each variant ran once, sometimes beside a build, so differences below about 30% are noise.

The stored world would need 89 GB. A patch that is not in the repository skipped its generation, and gave every chunk the
same 5 KB of terrain from memory. The checker still generated each chunk. Terrain reads from disk were thus not rehearsed.

## Changes

| Problem | Change | Gain by itself |
|---|---|---|
| Stocking logged in each player. The coordinator spent 42% of its CPU on signatures, and much of the rest on TLS. | The action `GrantItemsToPlayer` | 120,000 inventories: unfinished after 140 s, beside the installations, to 21 s |
| The bots' tokens were signed after the set-up | They are signed during it | Not measured |
| With 16 sessions per worker, edits queued at the stores until they expired. A limit of 512 sessions was not enough. | At most 12,288 outstanding edits | Machines with 48 workers: 114 s and up to 630 expirations/s, to 60 s and none. A second run took 82 s. |
| Chains ran while timers were installed | They are installed last | Not measured |
| Each placement version made every worker look up all machine areas: 8% of its loop's CPU, about 6 ms at a time | It looks up only changed slots | Not measured alone |
| Restarting N workers caused N such scans on each, and N scans of all machines on each store | Slot owners survive joins and departures; stores cache their area lists | Together, with 48 workers: restart 64 to 36 s, and no keepalive timeout during it |
| Each store could notify every worker of new machines 50 times a second | At most 1,000 packets/s per store | Unit-tested only. The number of messages still grows with the workers. |
| After an overload, 120,000 clients retried every 5.5 s. Gateways spent 5.8 cores on handshakes, and held 6,000 connections. | Clients back off after handshake timeouts | Not measured alone; see below |
| The loop that digests terrain was 36% of the export | A vectorized dot product | About 60 to 48 us per chunk; the whole check 72 to 71 s |

The last change gains little, because C2 does not vectorize the widening from `byte` to `int`: it takes 14 us, and the
product 2.5 us.

The queueing may explain run 6, which had up to 59,000 edits outstanding. No rehearsal lost an edit's answer.

Not built:

- Installing without reading terrain would save 12 GB of reads. Workers assume that no uncommitted edit has changed a part
  that they lack.
- Compressed audit pages would shorten an export that the network limits.
- A limit on a gateway's concurrent handshakes would end a reconnection storm, but idle sockets could exhaust it.

## Failovers with 2.08 million leases

There were 3,000 players, 12 workers and 45,000 edits and steps per second. No edit failed, and all invariants held.

| Fault | Slowest edit, ms |
|---|---|
| None, in the 30 s before the first fault | 81 |
| Lock leader killed | 400; 414 with 48 workers |
| Lock leader loses its disk; its snapshot of 51 parts takes 1.05 s | 402 |
| Log leader killed | 507 |
| A worker with a twelfth of the leases killed | 1,638 |

After a collection, a lock replica held 0.26 GB, a log replica 0.5 GB and each of 12 workers 0.26 GB. A store's machine
index takes about 130 bytes per machine, outside `cache_bytes`. Stores with a million machines and 3 GiB had degenerated
collections of up to 2.5 s.

In one run with 48 workers, single processes of several roles stopped for seconds during the login, with little CPU use
and no long collector pause. 104 sessions expired. The cause is unknown; the host is the suspect.

## 120,000 players

With the backoff, 200,000 timers and 16 shards, 120,000 stationary players logged in within 73 s. At 0.1 edits/s each, most
connections were lost within 15 s, and 81% of the edits failed. All invariants held. Over 100,000 players were connected
again about 40 s after the load. One shard of 7,500 players kept a core busy, and still had pending edits after 280 s. It
was not profiled. The suspect is its own handshakes, which all run on one loop and would time out there.

## Audit, with 8 threads

| Evidence | Export | Check | Heap after a collection |
|---|---|---|---|
| 18.7 million edits and steps, 37 million deltas, 5.1 million grants, 3.6 million observations | 42 s for 5 GB | 71 s | 1.7 GB |
| The same with its observations repeated to 499 million, and its samples to 147 million | | 95 s | At most 4.7 GB |

A full run should have about 60 million edits and steps, because machines also run during the set-up and login. That
extrapolates to 16 GB of export and 3.5 minutes of checking.

## Mistakes

- The recipient was first a field of `GrantItems`. Workers of 0.1.0 ignore it, and gave the items to the sender.
- 120,000 moving players overload this machine even at 0.2 edits/s and a view radius of 1. So do 18,000 edits/s in one shard.
- With `-XX:ActiveProcessorCount=8` on the coordinator, the launcher started 86 nodes without the optimizing compiler.
  Installing the machines then took 258 s.
