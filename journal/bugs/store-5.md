# store-5: A gateway kept the blocks of a replaced copy

Found by the model-run tester `repair`.

**Symptom.** After `world compare` had replaced a copy, viewers and new logins still got its 1,000 wrong blocks.

**Cause.** A subscription resumes at another store by version, and the wrong copy had the right version.

**Fix.** An outvoted copy records its verdict in the log, which raises the partition's decision position. A gateway that sees
that position rise loads all its resources of the partition again, and sends them to its players whatever their version.

**Cost.** One snapshot per viewed resource of the partition. A client that is disconnected at that moment can keep the wrong
blocks until it unloads the chunk. A store that crashes before its verdict is committed causes no reload.

**Tests.** `ForkTest.replacesViewOfOutvotedCopy`.
