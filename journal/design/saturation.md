# Who gets the cores at saturation

## Problem

`overload.yaml` at bc68eb86 failed 3.3% of the edits of its phase `capacity`, on an idle machine. An earlier build had failed 8 in a million. Later phases saved 1.4 times as much, so the cluster
had the capacity, but not yet. In the runs below, the 14 JVMs on four cores were still compiling after 70 s of load. The p99 of `recovered_again`, which had been 305 to 440 ms, was 73 to 142 in that run, and that of `recovered` 215 to 273.

## Where the time goes

The runs of this page are shortened copies of that scenario, on four server cores of a busy 32-core machine. Each thread's `schedstat` was read every 3 s. These are shares of a core while edits were being refused:

| Thread | Runs | Waits for a core |
|---|--:|--:|
| A worker's loop | 15 to 26% | 50 to 82% |
| A gateway's loop, at nice -5 | 26 to 32% | 26 to 48% |
| All compilers | 40 to 80% | |
| All lock and log replicas | 100% | |

The workers' loops are always runnable, and get what the kernel gives any such thread. All threads that need less get all that they ask for, although most of them would do the same work in fewer, larger batches.
[A cold start of the standard load](deferred-optimization.md#what-stands-in-the-way) has the same shares.

## Options

Five variants alternated in one run, in four slices of 5 s each, at 43,000 offered edits/s. A script set the nice values. The first slice with a higher priority also drains a backlog, so compare the last two rows with the first two.

| Variant | Saved edits/s | Workers' cores | Replicas' cores |
|---|--:|--:|--:|
| Unchanged | 16,100 | 0.80 | 1.22 |
| Batches, feeds and views wait 12 times the timer lag beyond 0.5 ms | 17,500 | 0.88 | 1.09 |
| Workers' loops at nice -5 | 24,900 | 1.05 | 1.14 |
| Both | 23,600 | 1.07 | 0.95 |
| Nice -5, and eight intervals fixed at about three times their length | 22,300 | 1.04 | 0.93 |

**Wrong guess: that the replicas' rounds are the waste.** Longer intervals save a fifth of their time, and add no edits.

A permanent priority would take back what the [gateways' priority](dense-gateways.md) gains under a high but steady load. So the commit "Raise the priority of a worker's event loop while it is saturated"
raises it only from when the loop is runnable for 90% of a sample, until that is below 50%. It needs root or `ulimit -e 25`. [Whole runs](#why-the-priority-was-removed) did not confirm its gain.

The compilers' options were tried in separate runs, one each, with 22 s at 4,270 edits/s, 30 s at 12,800, and 14 s at 23,500:

| Variant | First 20 s: highest p99 | Last phase: failed | Last phase: goodput, edits/s | Steal, cores |
|---|--:|--:|--:|--:|
| Unchanged | Edits fail | 35% | 11,700 | 0.01 |
| Every role compiles with the [options of crowded workers](warm-up.md#compiler-options-for-workers) | 1.2 s | 21% | 13,000 | 0.07 |
| The same, and saturated workers at nice -5 | 1.7 s | 43% | 9,500 | 0.01 |

Those options now apply above two nodes per core. An [earlier trial](restarts.md#compilers) put their cost at 3% of the steady CPU time, which `lean.yaml` pays too. The standard load has 1.6 nodes per core, and is unchanged.
**This change rests on that one pair of runs.** A longer run with it alone held all invariants and did not recover from the crash, but was invalid: its bots read their frames 3.6 s late.

## Why the priority was removed

In the last row, a gateway's loop was always runnable instead, at 22 to 31% of a core. Both runs with the priority also judged nodes slow three or four times, and neither run without it did.
One run each of the standard load, on 16 cores of an idle machine with under 0.01 cores of steal time, had a cold start of 45 s and then a total power loss:

| Failed edits of builders; explorers; town | Unchanged | With the priority |
|---|---|---|
| Cold start | 0.27%; 1.9%; 0.004% | 0.008%; 0; 0 |
| The 50 s around the power loss | 41%; 64%; 20% | 49%; 81%; 26% |

So it nearly ends the failures of a cold start, and delays the recovery from a power loss by about 3 s, presumably because logins need the gateways' other threads and the stores. Neither run had recovered after 50 s.

The whole `overload.yaml`, on the idle machine with both changes, failed only 0.02% in `capacity`, **but never recovered:** 16% of the edits failed in `recovered`, and 6% in `recovered_again`.
It also **violated `convergence`** ten times; the two violations that were read named one chunk, 107 versions behind. Visibility then had a p99 of 5.5 s, and `bench` records final views 3 s after the last edit, so they may only have been late.
The logs were not kept, so that is not shown. Stores that the workers had starved would explain both results.

The priority's effect on `dense.yaml` was not measured. The commit "Remove the priority of saturated workers" reverts it. A further attempt must not take time from stores or logins.

## What stands in the way

- The optimizing compilers' work does not shrink with the load, so `overload.yaml` measures its capacity on partly compiled code.
- In `capacity`, edits fail while the median takes 100 to 500 ms, because one worker is saturated before the others.
- C2 at nice 19 was not run at full size. Shedding by area was not built. Nor was pacing logins: the scenarios' players all log in before the first edit.
- No timing constant was deleted, and none was added.
