# view-3: One overload run ended with a view 107 versions behind

Seen once in `overload.yaml`, with a [priority of workers](../design/saturation.md) that was then reverted. The logs were deleted.
An independent, model-run tester listed it, because the check was [given more time](../design/final-views.md) without an explanation.

**Not reproduced.** No search has found a view that stays behind, and nothing can show what happened in that run.

| Search, without the fix of [view-2](view-2.md) | Runs | Views that stayed behind | Later than the old check's 3 s |
|---|--:|--:|--:|
| Three stores that lag and pause, and a gateway's store client (`LagRecoveryTest`) | 600 | 0 | 19, up to 16 s |
| The whole simulated cluster, with starved gateways, stores that are paused or cut off from the log, and reconnecting players (`OverloadedViewTest`, and a milder form of it) | 62 | 0 | 0 |

**What suggests a late view.** That run never recovered from its overload, its visibility had a p99 of 5.5 s, and the views were recorded 3 s after the last edit.
The first search also shows that view-2 alone fails such a check, for a busy chunk, after the stores have recovered.

**The remaining suspect.** `ViewRoute.deliverSnapshot` suspends a subscription whose confirmed snapshot is older than what it has delivered, and asks again only at another store that is healthy,
which an overload may lack. A temporary counter showed that no run of either search took that branch. By reading, it needs a copy with a wrong row.

**Tests.** Both remain. `-Dwildhearth.seedCount` runs more seeds. `OverloadedViewTest` has never failed, so it shows no fix.
