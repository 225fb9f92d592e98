# operator-20: `bots` touched a fifth of the machine's memory

The start script gave `bots` a fixed heap of 20% of the memory, and touched it at the start, because a growing heap delays scheduled sends. It did
so before the arguments were parsed, so also for `--help`, and for each of several processes on one machine.

The script now runs a small JVM first, which prints the help, an error, or the heap that `bench` would give the same shards. That costs about 0.6 s.
`--help` peaks at 92 MiB, and a shard with 1,000 standard players at 1 GiB. Each shard also models the whole scenario, which took 50 MiB for
120,000 players, so the formula has a term for that.

Letting the heap grow was rejected because of the delays. `operations/distribution/check.sh` checks the script, and `ShardSizingTest` the formula.
