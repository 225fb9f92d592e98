# Load generation and measurement

The bots must offer 25,600 edits/s over 12,000 TLS connections with a generator lag under 5 ms at p99, on one machine
or on hundreds, and their results must merge without weakening any metric. Except where a figure is given, the options
below were reasoned about and not measured against each other.

## One event loop per shard process

A process may have 20,000 open files, and a bot machine may have one core. A shard is therefore one thread with no
locks, and one machine runs several. The cost is that each JVM compiles the same code. Netty runs timers only after it
has read all ready sockets, and one gateway flush makes every town socket ready, so shards keep their own timer queue
and run it after each frame. Shards were later merged into fewer processes; see [the cost of the bots](bot-cost.md).

## Raw samples instead of histograms

The first plan was one histogram per class and second. `visibility`, `chunk_unavailable` and `first_chunk_edit_ack`
need single events from all shards, however, and `exclude_after_fault_s` cuts at times that are known only after the
run. With 100 shards, most such histograms would also hold under ten samples. Shards write compressed raw samples, and
the merge builds histograms for exactly the intervals that the limits need.

## Positions are a function of the seed

A trade partner must be at a stated distance, and is usually in another shard. Choosing only local partners would split
the players into small cliques, and exchanging positions would add traffic between all shards. Instead each path comes
from its player's own random stream, and any shard evaluates it on demand.

## Valid actions without terrain or container subscriptions

Each player builds at its own block index above the terrain, so it needs no decoded chunk. Opening all 240 town
containers for 800 players would add a fan-out that real players do not cause, so bots assume the initial stock until a
rejection disproves it. That failed for containers of unique items, whose ids a bot cannot guess: in a burst of 20
withdrawals, 90% of one group's were rejected. Scarce containers are now opened at login.

## First full-size run

`standard.yaml` ran on 32 cores that other work kept at a load average of 50-76. All invariants held, and under 0.1% of
any class was rejected by a rule. 60% of the edits failed, with all three chunk stores at 0.92-0.97 cores. Twelve shards
used 5.2 cores, with a generator lag of 0.6 ms at p50 and 46 ms at p99, so the run was invalid as a measurement. The
evidence took 268 MB.

## Final views must wait for the repair

On a machine at load average 125, `all-fields.yaml` reported a convergence violation. The shard had given up on its
pending edits and recorded its views at 138 s, but storage was repaired only at 162 s, so edits could still land
afterwards. Shards now start their timeout only once the coordinator reports every fault repaired, and a shard that
still has pending edits makes the run invalid. A second run with an equally long outage held all invariants.

## The drain timeout looked like a convergence violation

`town.yaml` with `routing: random` once held 13 of 14 invariants. That cluster saves about 1,800 of the 4,000 edits
offered per second, and the SDK keeps resending an edit after its timeout. The shards recorded their final views after
a fixed 40 s. They now wait while the number of pending edits falls, and report a `drain timeout` otherwise. In the
repeated run the drain took 90 s, and all 14 invariants held.
