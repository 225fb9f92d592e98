# Exceptions that concern clients

A model compared each with the code and the documents.

| Exception | Verdict |
|---|---|
| X3: a client can see one chunk of an edit before another | **Partly fixed in 0.3.0, and [wholly](whole-edits.md) later, as [client-46](../bugs/client-46.md).** Open containers and the inventory now show whole edits while their stores are healthy. It remains for blocks, for a store that lags, and for a reconnection. Nothing stored is wrong. While a partition is unavailable, no fix keeps the other partitions unaffected. |
| X15: after a branch choice, a client can keep discarded blocks under a recurring version | **Fixed** by [client-9](../bugs/client-9.md) (`DiscardedBranchViewTest`, `CursorTest`). A decision unloads the partition's chunks, also in the view's margin and at the next login, and a cached copy is compared by checksum. A version can still recur, but never without an unloading before it. A disconnected client cannot learn of the choice until it reconnects. |
| X22: an `UNKNOWN` edit may still be applied | **No wrong result.** `UNKNOWN` claims nothing else, and the edit is applied at most once. A client that gets no reply cannot tell a lost request from a lost reply, so no fix is possible. An open Java client reports the final outcome later, and TypeScript reports `unknown` only at its close. |
| X22: a resend more than 128 edits old ends the connection | **No wrong result.** The edit is refused, not run again. It violates the window: a client sends N only after the outcome of N - 128, so neither SDK can cause it. |
| X23: `client.submit` has no preconditions, and `maxEditAge` is off | **No wrong result.** The edit runs once, in order, with its payload and at its origin, and `SAVED` says only that. Programs without a view need this call. `view.submit` and TypeScript's `submitEdit` add expectations, whose last gaps were [client-48](../bugs/client-48.md). |
| X23: deadlines need agreeing server clocks | **No wrong result by default**, which has no deadline. A difference shifts the age at which an edit expires. The outcome is committed either way, so an `EXPIRED` edit is never applied. |
| X26: a gateway does not know the extra cost of edits made elsewhere | **No wrong result, loss or leak.** A debt stays at its gateway, so a player who rotates among G gateways can spend up to G times the edit rate in extra cost. The number of edits is charged everywhere, a change of gateway grants 16 edits instead of a burst, and each worker enforces its own budget. This is from reading the code, and was not measured. A counter in the player record would make the limit exact. |
| X26: reconnecting can gain the difference between two clocks in travel time | The gain could be repeated without a bound: **fixed** as [client-45](../bugs/client-45.md), for differences of up to 30 s. One gain remains, since the time between two connections at different gateways is known only from their clocks. |
