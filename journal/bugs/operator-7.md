# operator-7: the documents contradict each other

**Found by.** An independent, model-run tester, while listing the documents' promises. There is no script or test.

**Cause.** Later features changed their own page, and not the summaries.

| Subject | Resolution |
|---|---|
| Rollbacks of a majority; edits of a cut-off worker | The product changed: [core-6](core-6.md), [core-3](core-3.md). |
| Expired and revoked tokens | The product changed: [access-2](access-2.md). |
| What gateways show; what wall clocks affect | `guarantees.md` names workers' replies, and every use of a wall clock. |
| Forks | `guarantees.md` keeps its promises, and refers to the known issue store-4. |
| P5 and clocks | Unchanged. The promise needs no clock; only its check compares times of different nodes. |
| Repairing a faulty rule | The runbook deploys or rolls back, which also works after a deployment. |
| Bursts after a change of gateway | The changelog says that no full burst is granted, as `gateway.md` details. |
| Damage that needs an operator; what the audit trail retains; players of a failed gateway | Each summary states its condition. |
| `KICKED`, `BANNED`, the ban commands, `terrain.jar`, named records | Added to the lists that omitted them. |
| 100 ms or 50 ms | 50 ms is the tick that is missed, and 100 ms a scenario's limit. |
