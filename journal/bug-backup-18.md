# backup-18: Activations of a discarded history selected the plug-ins of exports and restores

Found by an independent, model-run tester, `timeline`. A regression of backup-3 and backup-16. Partly fixed.

**Symptom.** The world went back to before a deployment, and the workers kept their directories. `cluster export` and
`restore --time` then installed the jars of that deployment.

**Cause.** A worker's activation log does not identify its history, and rollout numbers are reused. The export took the
last entry without asking the lock service. A backup took the earliest entry of each number.

**Fix.** The export takes the lock service's rollout, and the last entry only without a leader. A backup ignores entries
that conflict with the current rollout, and a worker deletes them when it activates a rollout.

**Cost.** Without a lock leader, an export waits 10 s for one.

**Open.** A worker deletes no entry while the rollout number is 0. If the first deployment then repeats the discarded
version, it keeps the discarded time, and a restore to a time shortly before it gets its jars. Before that deployment, an
export without a lock leader takes the discarded version. `RolloutFollower` must report rollout 0 to its `RuleSource`.

**Test.** `BackupSourcesIT.exportsNoPluginsOfDiscardedHistory`, `ActivationLogTest`. Expected failure:
`BackupSourcesIT.restoresPluginsFromBeforeRepeatedDeployment`.
