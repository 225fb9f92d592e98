# backup-41: A moment in an outage of `backup follow` restored with the world time and version of the outage's end

Found by an independent, model-run tester.

**Symptom.** After an outage of 135 s, a restore to its start settled an auction that had 90 s left. If `cluster finalize` ran later in the outage, the restored cluster was finalized, and 0.5.0 refused the point.

**Cause.** A change file has one world time and one version, both from when it was saved. Filled gaps and resumed full backups had the same error.

**Fix.** A restore interpolates the world time from the arrival time of its position, from both ends of the file, and takes the later result. That also repairs existing backups.
A filled gap ends with the values of its full backup, and a resumed backup keeps its first world time. `cluster finalize` records the log's head in its directory, and `backup follow` ends a file there with the earlier version.

Deriving the version from the records' encodings was rejected, because a new behaviour can store new data in old codecs. The log cannot record the step, since its formats are frozen until the step is made.

**Cost.** One more request by `cluster finalize`, and one more change file.

**Limits.** If the cluster was down within the same file, the world time can be ahead by up to that outage, but never beyond the file's end. A `backup follow` from a directory without the record uses the later version for the whole file.

**Test.** `LateChangesTest`.
