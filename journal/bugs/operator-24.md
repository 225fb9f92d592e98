# A deployment of a directory without jars removed all plug-ins

Found by an independent, model-run tester. `plugins deploy --from build`, with the jars in `build/plugins`, succeeded and printed two digests. Land claims then protected nothing.

**Cause.** An empty set of jars is a valid version, and the command never compared it with the running one.

**Fix.** It refuses an empty directory while any worker runs a jar, unless `--allow-empty` is given, and prints the added and removed jars.
A directory with only some of the jars is still accepted, because a jar's name changes with its version.

**Test.** `PluginMismatchIT`.
