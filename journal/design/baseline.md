# Baseline

The tag `baseline` is fa01146, the version with all five roles before any speed work. Its full test suite was not run as a
whole, and seeded simulation later found faults in it, so use it only for timing.

`standard.yaml` at `one_machine` size, three runs on an idle 32-core machine. All 14 invariants held with 12,000 connections.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Worst class's `ack` p99 | infinite | infinite | infinite |
| Failed edits | 59% | 20% | 22% |
| Saved edits/s | 17,772 | 30,638 | 30,276 |
| Visibility p99, ms | 26,477 | 493 | 367 |
| Server cores | 15.0 | 14.8 | 14.8 |

[final-measurements.md](final-measurements.md) has the runs that alternated with these.
