# rule-19: A restored world lost its deployment

Found by a model's review of [rule-8](rule-8.md), and reproduced on real processes. After a restore, a worker whose host had lost
`plugins/` served the world without any plug-in, and so without its land claims.

**Cause.** A restore wrote the jars only to `plugins/`, and its new lock service had no rollout.

**Fix.** If the backup's plug-ins were deployed, the restore adds them to each lock replica's initial state. The first leader commits
them as rollout 1, ahead of every session.

**Cost and limits.** As in the original world, replacing jars in `plugins/` then has no effect without a deployment. Backups of 0.2.0 do
not record whether their jars were deployed, so they are restored as before.

**Test.** `DeploymentFaultsIT.keepsDeployedVersionOfRestoredWorldAfterAllWorkersLoseTheirDisks`, which failed before the fix.
