# Trade-offs in the edit path

`scenarios/town.yaml` has the standard town of 800 players, and 360 others. Each variant ran once, for 15 measured
seconds, on 6 server cores, beside two other runs. Differences of 10 ms in a p99 are within the noise.

| Variant | Town block edit p50, p99 (ms) | Failed edits | Server cores |
|---|---|---|---|
| Defaults: edits move, probe, run on arrival, 1.5 s session | 13.6, 63 | 0 | 4.4 |
| `worker.partition_check=lease_only` | 12.3, 55 | 0 | 4.4 |
| `worker.execution=on_tick` | 41.2, 78 | 0 | 3.1 |
| `lock.session_term=500ms` | 13.4, 54 | 0 | 4.3 |
| `gateway.routing=random`, so that locks move | none saved in time | 82% | 4.2 |

- **The probe** costs about 1.3 ms, which is a small price for the exact form of P5. It stays.
- **Running on the tick** saves 30% of the cores and triples the median. It would suit a deployment with a 100 ms goal.
- **A 500 ms session** cost nothing in this short run. The default stays at 1.5 s, because even that term expired two
  healthy sessions when full load met cold, starved JVMs.
- **Moving locks** does not carry a crowd: the whole cluster completed about 1,700 player edits/s.

The `random` run also failed the convergence check; the other 13 invariants held. Its backlog outlasted the bots' 40 s
wait, and the reported viewers were up to 18 versions behind storage. The likely cause is that edits were still being
saved after the final views were recorded. `bench` has since been changed to wait for such a backlog.

## Overload

`scenarios/town-overload.yaml` offers 9,600 explosions of 800 blocks per second. The town's rate fell to 59% of normal,
builders' edits failed too, and nothing had recovered 10 s later. Admission counts requests and not their cost, and every
store applies every block, so a worker's priorities cannot isolate this load. [overload.md](overload.md) has the fix.
