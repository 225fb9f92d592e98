# Documented exceptions of latency and overload

A model checked each against the docs and the runs of [hang-7](../bugs/hang-7.md).

| Exception | Verdict |
|---|---|
| X18: the 50 ms tick is missed on separate machines, and in `surges` and `operations` | **Open** as [hang-10](../bugs/hang-10.md). It is a delay, with no wrong result or loss. Separate machines and `surges` were not measured again. |
| X19: edits fail in a restart of every node, and time out after a power loss of all | **Open** as [hang-8](../bugs/hang-8.md); the restart [fails a few edits](../../docs/performance.md#cold-starts-and-restarts). Such an edit is `EXPIRED` or late, and all invariants held. |
| X20: one thread runs a crowd and sheds large edits; 2 TB is unmeasured | **No wrong result, loss or leak.** A shed edit gets a recorded `EXPIRED` with a reason, and changes nothing. The size is a gap in the measurements. |
| X21: an overloaded gateway delays changes by 140 ms, and views by 3 s in a mass reconnection | **No wrong result, loss or leak.** Both are bounded delays, outside the healthy system for which 200 ms is promised. |
| X42: no verdict covers a store's slow disk, some slow paths or rare stalls | **No wrong result, loss or leak.** Safety never depends on a verdict. Reads are hedged away from a slow store, and views leave one that lags, without a verdict. The other cases only add latency. |
