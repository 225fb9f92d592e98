# Measuring overload and login queues

## The problem

`saved_edits_per_s` counts an edit that was saved after its player gave up, and latencies are infinite as soon as 1% of edits are refused. Neither can
tell a cluster that refuses excess load from one that collapses. The bots also assumed that every edit is saved, and that every player gets in.

## Decisions

| Subject | Choice | Rejected |
|---|---|---|
| Players' counts | One sample for each player and phase | A player index in every edit's sample: `overload.yaml` has 10 million |
| Starved players | Of those who were online at any time of the phase | Of those online at its end, which would hide a player whom the overload disconnected |
| Block edits | A site has at most one pending edit; further edits use further sites of the chunk | One site for each player and chunk. After a refused placement, the pending break is invalid, so goodput would measure the bots. |
| Players who are still queued after the last phase | They leave, with an infinite `login_wait` | Waiting for them, which makes every run on a full cluster invalid. A login that never got a position is still awaited. |
| Reserved items | A map by item | A list, which each choice searched, and which grows with the pending edits |
| The bots' heap | The larger of 0.5 MiB for each player and 0.04 MiB for each edit per second | Players alone: 1.4 GiB for 100,000 edits/s |

## Trial runs

One run each on release 0.3.0's servers, on 8 cores of a busy machine, with a fifth of the players and half of each phase. Each bot thread had about the load that
it has in the full scenario.

| Scenario | Generator lag, p99 | Bots' cores | Result |
|---|--:|--:|---|
| `overload.yaml`, up to 20,000 edits/s on 4 threads | 2.8 ms | 0.5 | 78% of the edits failed, and at most 0.3% of any class were rejected by a rule. `goodput_ratio` was 0.11 and 0.08, and 95% of the players starved at the peak. |
| `launch.yaml`, 3,600 logins in 2 s on 4 threads | 34 ms | 0.7 | Invalid. 1,201 players were online in the phase `full`, and 2,799 had no answer. |

A profile showed the bots' threads busy with connecting and TLS handshakes during the login wave, while the online players' edits waited for up to 200 ms.
If most players log in late, they now get their own share of the threads. In a shorter run against servers with a login queue, that lowered the lag's p99 from
61 ms to 4.3 (one run each, the first with a profiler). The late players' own threads still read frames up to 200 ms late during the wave, which `login_wait` and `view_load` include.
Limiting the concurrent handshakes was rejected, because it would weaken the wave.
