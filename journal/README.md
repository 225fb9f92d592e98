# Journal

The journal records why the system is as it is: each problem, the options that were tried, their figures, and the failures.
An entry describes the code of its time, so names and paths may have changed since. The manual in `docs/` describes today's product.

## Design decisions

### Foundations

- [Baseline](design/baseline.md)
- [Design review](design/design-review.md)
- [Resources, transactions and encodings](design/data-model.md)
- [Lease safety, clocks and fencing](design/lease-safety.md)
- [What wall clocks may decide](design/wall-clocks.md)
- [One runtime interface, real and simulated](design/runtime.md)
- [Review against the libraries' source](design/library-review.md)
- [The cost of the safety work](design/safety-cost.md)
- [Documented exceptions of the core](design/exceptions-core.md)

### Consensus and the commit log

- [Raft library and log store](design/raft-library.md)
- [Replicas that return with an old or empty disk](design/rejoin.md)
- [Two lost disks of five](design/minority-of-lost-disks.md)
- [Membership changes that survive crashes](design/membership-changes.md)
- [Foreign data directories](design/directory-identity.md)
- [Verdicts across releases and replicas (A21), and heap budgets (A6)](design/verdict-hash.md)
- [Independent review of quorums, identity, membership and verdicts](design/consensus-review.md)
- [Links that drop only large packets](design/padded-keepalives.md)
- [Failover time](design/failover.md)
- [Power loss of all servers](design/total-power-loss.md)
- [Commit log: unflushed records are replicated state](design/commit-log.md)
- [Commit log throughput](design/log-throughput.md)

### Leases, workers and placement

- [Placement](design/placement.md)
- [Regions](design/regions.md)
- [Needless moves](design/needless-moves.md)
- [The overlapped handover](design/handover.md)
- [Independent review of the overlapped handover](design/handover-review.md)
- [The tail of a handover, and why there are no loans](design/early-release.md)
- [Ending a crashed worker's session early](design/crashed-workers.md)
- [One batch timer per edit, and what a worker's cycles go to](design/batch-timers.md)
- [One pacing rule, and what makes the tail](design/pacing.md)
- [What workers and replicas spend on a message](design/node-links.md)
- [Trade-offs in the edit path](design/worker-trade-offs.md)
- [Edits without an answer](design/unanswered-edits.md)

### Chunk stores

- [Chunk store](design/chunk-store.md)
- [The audit trail as the long log](design/audit-trail.md)
- [Searching the audit trail by time](design/audit-time-index.md)
- [The cost of a small write (E8), and write stalls (E10)](design/write-cost.md)
- [Keeping a store's resources encoded](design/encoded-cache.md)
- [Bulk loads, and what the benchmarks could not show](design/bulk-load.md)
- [A cold world in little memory](design/cold-world.md)
- [Rebuilds and catch-up](design/rebuilds.md)
- [The cost of serving and repairing a stored world](design/store-repair-cost.md)
- [Damage to a chunk store's files](design/store-damage.md)
- [Comparing copies](design/comparison.md)
- [Independent check of the stores' repair and comparison](design/store-review.md)
- [Exceptions of the stores](design/exceptions-stores.md)

### Gateways and clients

- [Fan-out from gateways to players](design/fan-out.md)
- [The gateway's event loop](design/gateway-loop.md)
- [Fewer and cheaper frames](design/fewer-frames.md)
- [Fewer frames while the network has queues](design/network-queues.md)
- [The gateway's heap and its collections](design/gateway-memory.md)
- [Gateways with 6,000 players](design/dense-gateways.md)
- [Gateways under entities, and short heaps](design/entity-gateways.md)
- [Limits that belong to the player](design/gateway-limits.md)
- [TLS handshakes in a burst](design/handshakes.md)
- [Pacing a connection by its receipts](design/link-pacing.md)
- [One capacity for the output that others control](design/shared-link-capacity.md)
- [Less data per player](design/less-data.md)
- [Loading views](design/view-loads.md)
- [A reply carries its effect](design/reply-effects.md)
- [Whole edits in views](design/whole-edits.md)
- [Restarts under full load](design/reconnects.md)
- [Travel across stalls and logins](design/travel.md)
- [Preconditions and prediction](design/prediction.md)
- [One property test for both SDKs](design/position-property.md)
- [Exceptions that concern clients](design/exceptions-clients.md)

### Overload and recovery

- [Credits](design/credits.md), their [window by round trip](design/credit-window.md), and [when they refuse](design/refusals.md)
- [An overloaded town](design/overload.md)
- [The login queue](design/login-queue.md)
- [Showing overload to operators](design/overload-status.md)
- [Load shedding](design/load-shedding.md)
- [Slow nodes](design/slow-nodes.md)
- [New processes under full load](design/warm-up.md)
- [Restarts by the queueing delay, and default heaps](design/restarts.md)
- [Deferring the optimizing compiler](design/deferred-optimization.md)
- [Who gets the cores at saturation](design/saturation.md)
- [Documented exceptions of latency and overload](design/exceptions-overload.md)

### Cost and scale

- [Carrying the standard load on one machine](design/standard-load.md)
- [Where the standard load's cores and memory go](design/steady-cost.md)
- [Generated codecs](design/generated-codecs.md)
- [Scheduling 25 JVMs on 16 cores](design/scheduling.md)
- [Garbage collectors and huge pages](design/garbage-collectors.md)
- [Peak edit throughput](design/throughput.md), and [why it fell](design/peak-regression.md)
- [Workloads that nobody tuned for](design/untuned-workloads.md)
- [The tenfold state on one machine](design/tenfold-state.md)
- [The leaders under the load of 120,000 players](design/tenfold-leaders.md)
- [Separate machines: packets are the bottleneck](design/scale.md)
- [One tick on separate machines](design/separate-machines.md)
- [Runs of 0.1.0 and 0.2.0 on separate machines](design/earlier-cluster-runs.md)
- [Where the time goes](design/where-time-goes.md)
- [Leaders avoid steal time](design/leader-placement.md)
- [Comparing with peers](design/compare.md)
- [Final measurements](design/final-measurements.md)
- [Runs of 0.4.0 and 0.5.0 on an idle machine](design/idle-machine-runs.md), and [earlier figures](design/earlier-figures.md)

### Rules and plug-ins

- [Interceptors, block events, content, terrain and movement](design/game-extensions.md)
- [Named records, queries, messages and plug-in rollouts](design/records-and-rollouts.md)
- [Entities](design/entities.md)
- [Login and logout rules](design/player-sessions.md)
- [Limits on steps](design/step-limits.md)
- [The load of 30,000 mobs](design/entity-load.md)
- [Containing plug-in rules without a change of thread](design/plug-in-isolation.md)
- [Rules that do not terminate](design/rule-timeouts.md)
- [What stored content and one player can make a worker spend](design/player-limits.md)
- [Exceptions of rules and access](design/exceptions-rules.md)

### Operations

- [Operator commands under crashes, concurrency and supervisors](design/operator-commands.md)
- [Files that change under a running node](design/reloaded-files.md)
- [Upgrades without a stop](design/rolling-upgrades.md)
- [One answer for status and the guards](design/availability.md)
- [Tools are no witnesses](design/tools-are-no-witnesses.md)
- [Backup and restore](design/backup.md)
- [Continuous backups, and restores to a moment](design/continuous-backup.md)
- [Signing a continuous backup](design/signed-changes.md)
- [The speed of backups and restores](design/backup-speed.md)
- [Undo and running machines](design/undo.md)
- [Checking an undo's whole result](design/undo-whole-plan.md)
- [Import and export](design/import-export.md)
- [Erasing a player](design/player-erasure.md)
- [The console's connection to the cluster](design/console.md)
- [Exceptions of backups, undo and upgrades](design/exceptions-operator.md)
- [New-user trial](design/new-user-trial.md)

### Testing and the build

- [Whole-cluster simulation](design/simulation.md)
- [A cost for CPU work in the simulator](design/simulated-cpu.md)
- [Measuring overload and login queues](design/overload-metrics.md)
- [Checking every edit and every viewer](design/checker.md)
- [When to record the final views](design/final-views.md)
- [20,000 seeds on the release candidate of 0.5.0](design/final-seeds.md)
- [Load generation and measurement](design/load-generation.md)
- [The cost of the bots and of the audit](design/bot-cost.md)
- [Faults on real processes](design/fault-runs.md)
- [Independent promise check](design/promise-check.md)
- [Promise check: regions, slow nodes and continuous backups](design/promise-check-continuous-backup.md)
- [Promise check: overload, entities and store repairs](design/promise-check-overload.md)
- [Tests that were changed after a failure](design/loosened-tests.md)
- [The tree's layout, the archives, and concurrent checks](design/layout-and-checks.md)

## Bugs

Each file in [`bugs/`](bugs) is named by the bug's id, such as `store-24.md`, and has its cause, fix and test. Some files cover several ids. Two bugs have no id:
[a retained chunk in a view](bugs/retained-chunk-in-view.md), and [an erased player's entity data in `audit`](bugs/erased-entity-data-in-audit.md).

| Prefix | Subject |
|---|---|
| `core` | Leases, fencing, consensus and exactly-once edits |
| `store` | Chunk stores, their copies and the audit trail |
| `backup` | Backups and restores |
| `undo` | Reverting edits |
| `client` | The SDKs, the player protocol and views |
| `gateway` | Gateways' sockets |
| `rule` | Plug-ins and the rule API |
| `access` | Authentication, bans and quotas |
| `entity` | Entities and their examples |
| `erasure` | Erasing players |
| `import` | Imports and exports |
| `upgrade` | Cluster versions |
| `view` | Stale views |
| `operator` | Commands, configuration and deployment |
| `console` | The web console |
| `hang` | Stalls, overload and slow recovery |
