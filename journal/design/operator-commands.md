# Operator commands under crashes, concurrency and supervisors

## Problem

The commands assumed one operator, one PID namespace, no supervisor and no crash. The tests below use new classes, so each row was
also run on real processes of both versions, as in [reloaded-files.md](reloaded-files.md).

| Row | Input | Release | Now |
|---|---|---|---|
| A15 | `down` in another PID namespace, where the recorded pid is a `sleep` | Kills it, and prints `Stopped 1 nodes` | An error; it survives |
| A16 | Two `cluster init` at once | Both write keys, and one fails halfway | One initializes, and the other changes nothing |
| | `init` after one that had not reached `cluster.yaml` | Refused | Starts over |
| C1 | Full disks on all log replicas | All `serving`; `/ready` is 200 everywhere | `failing`, with the cause; 503 on replicas and the gateway |
| C1 | A listed store that never started | `fully replicated` | `degraded`, with its id |
| C4 | A loop that restarts the node, as the unit does; `down`, then `restart` | It comes back; then it runs outside the loop | Stays stopped; runs inside |
| C9 | A machine whose plug-in is removed | No log line | `suspending a machine`, with its position and `unknown machine: ruleId=2002` |
| C9 | A `noexec` bind mount | `UnsatisfiedLinkError` with a stack trace | A message that names `noexec` |
| C12 | `restart --host` on three hosts at once | Two lock replicas stop 3 ms apart | One at a time |
| C13 | `restart` and `down` in `admin`; `down --host` without nodes | Exit code 0 | Errors |
| C14 | Two of three replicas in one zone: `init`, `add`, `remove`, `status` | Silent | Each names the zone |
| C14 | `down --host` on two hosts at once | Both stop | One stops, and one is refused |
| C15 | The log leader's fsync hangs; restart a follower | All `serving`; the follower is stopped, and edits time out | The leader hands over and is `failing`; refused; edits are saved |

Not reproduced: C6, because no JDK newer than 25 was available, so its test invents flags (JDK 25 does warn that `ShenandoahPacing`
is deprecated); and the 94 s of `audit --player` (C9), which need a large trail. C4 used a mock of `systemctl`, not systemd.

## Decisions

**Whom to signal.** Recording the namespace or the start time beside the pid can only detect a mismatch, and not for a node of the
release. `fcntl(F_GETLK)` returns the lock holder's pid translated into the caller's namespace, or 0 if it is invisible. So a
container's host can stop the node, and anyone else gets an error.

**Turns of `restart`.** A host has only node credentials, and the lock service may be the group that is restarting. Permits from
peers would need timeouts, and a mutating request on a port that the monitor's credential can use. Instead the command locks a
file, its node reports that, and the peers' statuses are read afterwards: one-bit mutual exclusion, with the node id as the
tie-break. The kernel ends the claim of a dead command.

`down` makes the same claims, for all its replicas, and counts those of others as stopped. The node id cannot break its ties: a `down`
of `lock-0` and `commitlog-1` and a `restart` of `commitlog-0` would each wait for the other. So it always withdraws, and retries at random.

**systemd.** `Restart=on-failure` and a special exit code would handle `down` and `restart` without privileges, but the next `up`
would still start the node outside the unit. So a node records its unit, and the commands call `systemctl`.

**Health.** A server states its own problems, and `ClusterHealth` draws the conclusions for both `status` and the console. A test
write by `status` would need the administrator's credential and make stores take snapshots, and it would not say why it failed.

**A gateway's readiness.** It stayed 200 while the log saved nothing. Keeping that would spare load balancers an empty pool, but a
login needs the log too, so an empty pool refuses nobody who could have played. What matters is that the state ends without new players.
The first version used the workers' answers to pings. With one stalled worker it made an idle gateway unready, and with a majority rule
it failed on real processes: after 10 s an overdue revocation ended the stalled worker's session, and workers that wait only for fences
answer as ready. Now the gateway observes only its own requests, and becomes ready again once none waits. A worker that waits only for
fences still says `serving`.

**Crashes.** `DurableFiles` reports each step to an observer, and the tests copy the directory there. Throwing an exception at the
step would run `finally` blocks, which a crash does not. The images model a killed process, not lost writes; each step is synced.
Going through the steps found these faults:

| Command | Fault | Fix |
|---|---|---|
| `init` | Could not be repeated | A marker file; nothing starts while it exists |
| `keys renew` | Interrupted before the last gateway's player certificate, it let `retire-ca` pass. That certificate then counted as the operator's own for ever. | `retire-ca` checks every file, and the subject identifies a cluster-issued certificate |
| `export` | Moved restored data out host by host, after `cluster.yaml`, so deleting a failed output lost it | Hard links or copies first; the source's state goes once all exports are whole |
| `restore` | Interrupted after its rename, it refused to run again, and never printed the token audience | The staging directory names its result |
| First start | An interrupted move of the initial state to another volume deleted the rest | The source is renamed first, and the next start completes the move |

## Tests

| Row | Test |
|---|---|
| A15 | `ProcessControlTest.signalsHolderOfLockAndNotRecordedPid` and `refusesToStopNodeOutsideItsPidNamespace` |
| A16, concurrency | `ClusterCommandTest.initializesOnceForConcurrentCommands` |
| Crashes | `CommandCrashTest`, `BackupTest.repeatsRestoreThatWasInterruptedAtAnyStep`, `ClusterDirectoryTest.completesInterruptedMoveOfInitialStateToAnotherVolume` |
| C1 | `SeveralHostsIT.reportsFullDisksOfLog`, `ClusterHealthTest`, `TransportTest.servesReadinessAndMetrics`, `ReadinessTest`, and the console's browser test. |
| C15 | `SeveralHostsIT.refusesRestartOfFollowerWhileSyncOfLeaderHangs` |
| C4 | `ProcessControlTest.controlsSupervisedNodeThroughSystemctl` and `leavesSupervisedNodeRunningIfSystemctlFails` |
| C6 | `JvmFlagsTest` |
| C9 | `CommandOutputTest` |
| C12 | `RestartTurnTest`, `SeveralHostsIT.restartsReplicasOfThreeHostsInTurn` |
| C13 | `ClusterCommandTest.explainsWhyNoNodeIsSelected` |
| C14 | `ClusterCommandTest.namesZoneWithMajority`, `StopTurnTest`, `SeveralHostsIT.refusesToBreakMajorityUnlessForced` and `stopsOneOfThreeReplicasForConcurrentCommands` |
