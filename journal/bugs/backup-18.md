# backup-18: Activations of a discarded history selected the plug-ins of exports and restores

Found by an independent, model-run tester, `timeline`. A regression of backup-3 and backup-16.

**Symptom.** The world went back to before a deployment, and the workers kept their directories. `cluster export` and
`restore --time` then installed the jars of that deployment.

**Cause.** A worker's activation log does not identify its history, and rollout numbers are reused. The export took the
last entry without asking the lock service. A backup took the earliest entry of each number.

**Fix.** The export takes the lock service's rollout, and the last entry only without a leader. A backup ignores entries
that conflict with the current rollout, and a worker deletes them when it activates a rollout or learns that there is none.
A starting worker prefers `plugins/` to its last activation; the first fix of rule-9 had the opposite order, and so ran
the discarded version at rollout 0.

**Cost and limits.** Without a lock leader, an export waits 10 s for one, and then trusts even a worker that has had no
session since the world went back. Entries below the current number are not checked. A worker that starts while only the
lock disks are rolled back may delete the times of deployments that `follow` has not saved yet.

**Test.** `BackupSourcesIT.exportsNoPluginsOfDiscardedHistory`,
`BackupSourcesIT.restoresPluginsFromBeforeRepeatedDeployment`, `ActivationLogTest`.
