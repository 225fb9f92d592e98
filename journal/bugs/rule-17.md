# rule-17: An edit of the old plug-ins was saved after edits of the new ones

Listed as an exception in the deployment manual, and reproduced in the simulator. A worker's batch was delayed, its session
expired during a rollout, and the log accepted the batch after an edit of the new version.

**Cause.** The commit log learned of ended sessions only from the lock service, later than the workers or, behind a broken
link, not at all. Fences ordered only edits of the same resources.

**Fix.** A worker that activates a version sends the log the open sessions, ahead of its next batch and again in each epoch.
The leader ends all others with the existing command `EndSessions`.

**Cost.** One small message for each worker, activation and epoch of the log.

**Test.** `PluginRolloutTest.savesNoBatchOfExpiredSessionAfterEditOfNewVersion`.
