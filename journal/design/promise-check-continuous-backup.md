# Promise check: regions, slow nodes and continuous backups

**Three runs with 111 faults and 249,535 saved edits, and 4,700 simulator seeds, broke no promise. A review found one wrong answer, in
`backup restore --time`, which is fixed.**

## The defect

`backup follow` catches up in files of 2^20 positions. After `--start-with-full`, each file but the last carried the new full backup's time,
although it ended before that backup's position. A restore to a time within the outage therefore stopped at the first file, omitted later
saved edits, and reported success. `ContinuousBackupTest.restoresTimeOfOutageThatEndsWithFullBackup` restored position 1,048,581 instead of
1,048,586. Such files now carry the time of the last complete round.

## Runs

A driver outside the repository ran the [workload and checker of `PromisesIT`](promise-check.md#method) on 8 shared cores. In two rounds of three, up to one node of
each role failed at once: killed, stopped, wiped, paused, throttled, delayed, cut off one way, given a slow disk, or made to transfer leadership repeatedly.
Every third round was a `FaultType`. `backup follow` ran throughout, with a file each second and a full backup every 50 s, and was killed at random.

| Seed | Code | Layout | Faults | Saved edits | Slowest healthy delta | Restores |
|---|---|---|--:|--:|--:|---|
| 93001 | 0d9fb706 | 4 workers, 3 gateways | 51 | 114,725 | 85 ms | Two times |
| 93002 | 0d9fb706 | 4 stores, `random` routing | 42 | 88,711 | 108 ms | No verdict |
| 93004 | 5a29a1e2 and the fix | The same | 18 | 46,099 | 115 ms | One time, and the end |

In 93002, the driver failed when it removed conveyors from a world that was restored to after their removal.
The simulator passed 4,000 seeds from 93,000,000 on 0d9fb706, and 700 from 94,000,000 on 5a29a1e2 with the fix.

| Promise | Evidence |
|---|---|
| P1, P2, P3; the order of P4 | No violation of any check, after a final kill of all nodes |
| P4, 200 ms | Held for all 5,089 timed deltas before the first fault |
| P5 | Clients sent 2,110 edits during four outages of the lock majority, and none was answered `SAVED` meanwhile |
| Resends, logins, submission order, confirmations | No violation in 10,018 repeated replies, 8,097 edits of superseded clients and 88,723 confirmations |
| Wiped nodes catch up; machines continue | After each round, the world was fully replicated, and every player saved edits and saw a conveyor step |
| A restore to a time has every edit answered before it, none sent after it, and none in part | Held in all four restores. The three to earlier times failed, as they must, when judged as the final world. |
| `backup follow` survives outages and continues after a kill | It never exited by itself; `backup verify` passed in 93001 and 93004 |
| A world, backup and Java SDK of release c33b0fc keep working | The release's clients stayed up while its cluster was stopped and started with the new code: 18,532 saved edits, no violation. Its backup, taken under load, was restored by the new code and matched the record. |

## Changed tests

- **d9ca3e4d, seed 92000912: the simulator was at fault.** With the old `Throttle`, the seed fails: worker-2 is throttled from 6.62 s, and listed as paused from 7.24 s. The throttle
  resumes it, and it saves an edit between 7.37 and 7.44 s. The commit changes no check, and only lengthens pauses. It also calls `resume` on a node
  that was never paused, which changes the trace; the seed passes without that call too.
- **f7db0967** changes no test. It raises the limit on early closes from three batches to eight, and 2c8127b2 adapts `CommitPipelineTest`. That test still
  asserts the exact count at the limit, beyond it and after the timer, so it is as strict.

## Not checked here

Real clients did not exercise named records, interceptors, plug-in roll-outs, bans, undo, prediction, slow player links, `EXPIRED` outcomes, five replicas
or more than 40 players. The runs did not record whether a slow-node verdict occurred; the first 4,000 seeds had 1,198.
