# Load shedding

[Regions](regions.md) replaced this mechanism. Commit 49cfb61 has its code.

On separate machines, a gateway that lost a fifth of its CPU time to steal stayed congested for minutes, while the others
had capacity. Nothing made its players leave. The [rules](../../docs/regions.md#gateways) reuse the drain's paced
disconnect, which released clients already follow. Refusing new players was rejected, because a client may know only one
gateway. Reports have their own protocol, so that `presence` keeps working between versions.

## The first version shed too slowly

The test had 240 bots and four gateways on one busy machine, one of them at version 0.1.0. For 25 s, a gateway with 58
players shared one core with 14 busy loops. Each version ran once, with no failed edit and all invariants holding.

| Players shed | At 0152595 | With both changes below |
|---|---|---|
| Real processes | 14 | 33 |
| Simulated, of 100 in 10 s: a long queue for one round trip in five | 3 | 38-42 |
| Simulated, of 100 in 10 s: the event loop stalls for 190 ms of every 200 | 12 | 38-42 |

The ranges are the tests' bounds around 5% per second.

- Congestion counted as receding if at most two of eight round trips had waited, although a few long waits hold the flush
  delay at its maximum. It now follows the delay's own steps.
- Each check shed a fixed fraction, but a starved event loop skips checks. The batch now follows the elapsed time.

## Coverage by the simulator

No player is shed in 500 random seeds. With the congestion condition removed, a minimum age of 1 s and a rate of 100% per
second, the same seeds shed 7,018 players under faults, and all passed.

## With 60 gateways it shed too much

In [run 28](scale.md#third-series), 25 to 37 of 60 gateways were congested, and the start condition was that more than
half had capacity. Whenever that held, about 25 gateways shed at once: 1,400 to 2,000 players a second, in waves. Each wave
raised the chunk fetches from 120,000 to over 300,000 a second, about the stores' limit, and chunk loads had a p99 of 12 s.
The rates of all gateways now add up to twice that of one, and two thirds must have capacity. By these rules that run would
have shed nobody after its first ten seconds. It was not repeated.
