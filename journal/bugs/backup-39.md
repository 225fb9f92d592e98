# backup-39: Plug-ins that ran again kept the signature of a retired authority

Found by an independent, model-run tester.

**Symptom.** After a new authority and `plugins rollback`, `restore --authority` refused the backup's end.

**Cause.** An archived version with intact jars was never signed again.

**Fix.** If the current authority has not signed it, `backup follow` fetches the version from the cluster and adds a list beside the old one. It does not sign the stored jars,
whose name is only 64 bits of MD5. `verify` also no longer checks versions that were replaced before a point's full backup.

**Cost.** One download for each such deployment.

**Test.** `AlteredSeriesTest.signsRedeployedPluginsWithCurrentAuthority`.
