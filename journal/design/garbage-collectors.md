# Garbage collectors and huge pages

## Problem

Under `standard.yaml`, G1 stopped each gateway about twice a second for 40 ms or more, which alone uses the 50 ms goal.
Its 10 ms pause target shrank eden to 80 MB without shortening the pauses, which were mostly card scanning: every
change stores references in long-lived viewer state.

Single hash lookups also took up to 16% of a profile. A pointer chase through 512 MB on the development machine, a
virtual machine, cost 431-506 ns per step with 4 KiB pages and 208-236 ns with huge pages. The first touch of a huge page
that the host had not backed yet took up to 12.7 ms, so huge pages without pre-touching move that cost into requests.

## Options

Each gateway and store of one run got a different collector, so all had the same load and the same noise. Heaps were
2 GiB, pre-touched, with huge pages requested. These are 12 s of one run, with builds running on other cores.

| Collector | Gateway cores | Its event loop | Pauses | Mean pause, ms | Mean `ack` at the gateway, ms | Store cores | Store pause, ms |
|---|---|---|---|---|---|---|---|
| G1 | 1.65 | 52% | 23 | 46 | 68 | 1.11 | 37 |
| Shenandoah | 1.44 | 56% | 8 | 0.1 | 52 | 1.20 | 0.2 |
| Parallel, 200 MB young | 1.41 | 58% | 14 | 48 | 46 | 1.07 | 50 |
| ZGC | 1.49 | 71% | 6 | 0.2 | 106 | not in this run | |

- ZGC maps its heap as shared memory, for which this kernel has huge pages disabled. That is the likely reason for its
  busier event loop. It may win where they are enabled.
- Generational Shenandoah, in an earlier overloaded run, spent 31% of a store's samples in the collector.
- Parallel had the lowest mean, but its pauses exceed the goal.

## Decision

Shenandoah with one generation is the default. Its control thread polled at 1.6% of a core per process, so its interval
is 10-40 ms. Pacing is off; that was not measured by itself. `jvm.reserve_heaps` turns on huge pages and pre-touching. It
is off by default: the standard deployment then holds 56 GiB and takes about 10 s longer to start.

## Memory without a setting

`jvm.reserve_heaps` made the standard load hold 56 GiB, and both benchmarks and production needed it. These are single runs of `standard.yaml`
on the same 44 machines, with 60 workers. The machines were noisy, and load shedding amplified the bad runs.

| Heaps | Worst class's p99 | Resident, all servers |
|---|---|---|
| Whole heap touched at the start (49cfb61 with the setting) | 109 ms | 165 GiB |
| Growing, in 4 KiB pages (the release's default) | 271 ms | 88 GiB |
| Huge pages and a cycle every 20 s, with `HeapReservation` deleted | 188 ms, and edits timed out in the first 6 s | 67 GiB |

So the reservation stays: these hosts back a page only at its first touch. It now runs always, and only a fifth of the heap ahead of the usage.

`SoftMaxHeapSize`, adjusted after each cycle, was the first plan. A test program with 100 MB of live data in a 4 GiB heap showed three problems
on JDK 25. The collector subtracts 5% of the *whole* heap from the soft limit, so a limit of 300 MB gave 869 cycles in 18 s. Regions that it
commits again lose their huge pages: 180,000 faults for 730 MB, against 10,000 for 3.3 GB. And with `-ShenandoahUncommit` it ignores a changed limit.
`ShenandoahGuaranteedGCInterval` bounds the garbage with no code.
