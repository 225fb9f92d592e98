# operator-5: A directory name with colons stopped the JVM

Found by an independent, model-run tester, without a script.

**Symptom.** A world renamed to `world-2027-01-08T15:00:00` did not start.

**Cause.** The JVM reads `-XX:SharedArchiveFile` as a colon-separated list.

**Fix.** Nodes in such a directory use no class-data archive.

**Cost and limits.** They restart more slowly; this was not measured.

**Test.** `ClassArchiveTest.startsJvmAfterDirectoryIsRenamedToPathWithColons`.
