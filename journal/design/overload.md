# An overloaded town

In `scenarios/town-overload.yaml` the town switches from 3,200 small edits/s to 9,600 explosions/s of 800 blocks.
Admission counted requests, and a refusal was `RETRY`, which gateways repeat. Nothing was ever dropped, so the backlog
outlived the overload, and 24 MiB of explosions could queue in front of other players' commits.

## Runs

Each is one run, with bots and servers on the same 8 cores. All were invalid for generator lag, and all invariants held.
Runs 1, 2 and 4 had a profiler attached. Gateways, bots and the log also changed between runs.

| Run | Change | Town's rate ratio | Town's p99, from 2 s afterwards | Builders' p99 | Hoppers' p99, whole run |
|---|---|---|---|---|---|
| 0 | | 0.50 | Failed | Failed | Failed |
| 1 | Shedding, commit window, slices of 1 ms | 0.34 | 521 ms | 5.9 s | 50 ms |
| 2 | `BlockChangeTable` | 0.40 | 54 ms | 3.0 s | 100 ms |
| 3 | Last-resource cache in the engine; large edits resume in their own class; fewer compactions | 0.94 | 60 ms | 3.2 s | 60 ms |
| 4 | The same | 0.60 | 28 ms | 1.8 s | 70 ms |
| 5 | The same, with a temporary bot thread for the group `distant` | 0.92 | 34 ms | 971 ms; `distant` 170 ms | 60 ms |

In these runs recovery passes. The rate and the builders' p99 do not.

## Decisions

- **Shed with a final outcome.** Recovery needs the excess to disappear, so it is recorded as `EXPIRED`. That costs as
  much as a small edit, so only large ones are shed.
- **Count mutations, not time.** Cold code and a busy machine make every edit slow, and a takeover must not shed. The
  count also predicts the load on the log and the stores, and works in the simulator.
- **Shed only after 1 s in which large edits cause the backlog**, so that a burst loses nothing.
- **No strict priorities.** Under them a backlog starves machines. Run 0 missed 4,065 steps, and runs 3 and 4 none.

In run 1, lookups in the hash map of changed blocks were 27% of the worker, 17% of a store and 11% of a gateway. In run
2 they were 3-5%, and resource lookups were 20% of the worker and compactions 21% of a store.

## The builders' p99

**Wrong guess: the 3% of builders who see the town.** The group `distant` was added to test that, and was just as slow.
In run 4, 33 MB lay unread in the bots' sockets, and their threads were runnable but got half a core each. They decode
every block change that the town's viewers receive, and other players' replies wait on the same threads. Generator lag
does not show this, because due sends run between frames. On its own thread, `distant` fell from 1.8 s to 170 ms. That
still misses 100 ms; the cores were nearly saturated, and no run had spare ones.

With more bot threads on 32 cores, the bots' read lag fell to 5 ms. Two runs of 5b0afc6 then had rate ratios of 1.8 and
2.0, and the other players' p99 was 140 ms beside other tests and 85 ms alone. The gateways' loops were 80% busy with the town's deltas.
