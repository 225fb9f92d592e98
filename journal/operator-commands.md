# Operator commands under crashes, concurrency and supervisors

## Problem

The commands assumed one operator, one PID namespace, no supervisor and no crash. With the release's commands:

- With another process's pid in a node's lock file, as a nested PID namespace leaves it, `cluster down` killed that process, printed
  `Stopped 1 nodes`, and left the node running.
- Of two concurrent `cluster init`, both wrote keys, and one failed halfway through the replicas' state.
- After an `init` that had not reached `cluster.yaml`, the next one refused the directory.
- `cluster restart` in an exported administrator's directory exited with 0.

The other causes come from reading the code. No systemd and no JDK newer than 25 was available, so the tests use a mock of
`systemctl` and invented JVM flags.

## Decisions

**Whom to signal.** Recording the namespace or the start time beside the pid can only detect a mismatch, and not for a node of the
release. `fcntl(F_GETLK)` returns the lock holder's pid translated into the caller's namespace, or 0 if it is invisible. So a
container's host can stop the node, and anyone else gets an error.

**Turns of `restart`.** A host has only node credentials, and the lock service may be the group that is restarting. Permits from
peers would need timeouts, and a mutating request on a port that the monitor's credential can use. Instead the command locks a
file, its node reports that, and the peers' statuses are read afterwards: one-bit mutual exclusion, with the node id as the
tie-break. The kernel ends the claim of a dead command.

**systemd.** `Restart=on-failure` and a special exit code would handle `down` and `restart` without privileges, but the next `up`
would still start the node outside the unit. So a node records its unit, and the commands call `systemctl`.

**Health.** A server states its own problems, and `ClusterHealth` draws the conclusions for both `status` and the console. A test
write by `status` would need the administrator's credential and make stores take snapshots, and it would not say why it failed.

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
| C1 | `SeveralHostsIT.reportsFullDisksOfLog`, `ClusterHealthTest`, `TransportTest.servesReadinessAndMetrics`. The console's browser test has a new assertion, which was not run for lack of Chromium. |
| C15 | `SeveralHostsIT.refusesRestartOfFollowerWhileSyncOfLeaderHangs` |
| C4 | `ProcessControlTest.controlsSupervisedNodeThroughSystemctl` and `leavesSupervisedNodeRunningIfSystemctlFails` |
| C6 | `JvmFlagsTest` |
| C9 | `CommandOutputTest` |
| C12 | `RestartTurnTest`, `SeveralHostsIT.restartsReplicasOfThreeHostsInTurn` |
| C13 | `ClusterCommandTest.explainsWhyNoNodeIsSelected` |
| C14 | `ClusterCommandTest.namesZoneWithMajority`, `SeveralHostsIT.refusesToBreakMajorityUnlessForced` |
