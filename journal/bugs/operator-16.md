# operator-16: `plugins rollback` reported success without changing anything

Found by a model that reviewed the restore of plug-ins. Right after a restore, the command printed `Activated the plug-ins` for the version that was already running.

**Cause.** A restored world starts with its version as both the current and the previous one, because a backup has no other. So does a world whose
first deployment was of the jars that it already ran.

**Fix.** The command fails in that state, and advises a deployment.

**Test.** `RestoredClusterIT.refusesRollbackToTheRunningVersion`, which failed before the fix.
