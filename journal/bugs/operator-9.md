# operator-9: Repeated exports deleted or mixed a host's files

Found by the independent, model-run tester `operations`.

**Symptom.** A second export deleted the public certificate and plug-ins of a host that had not run. Exports after two
deployments left both jars on a host, whose workers then refused to start.

**Cause.** The export took those files for its own earlier output. Copying an export over a host deletes nothing, so
`bootstrap/plugins/` grew.

**Fix.** An export lists its jars with their digests. It replaces `plugins/` only if that still matches, and a worker
installs only the listed jars. A certificate from another authority stays.

**Cost and limits.** None.

**Test.** `HostExporterTest`.
