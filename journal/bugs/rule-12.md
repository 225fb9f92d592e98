# rule-12: A refused deployment terminated every worker

Found by the independent, model-run tester `runbook`.

**Symptom.** A jar whose `registerRules` threw `java.lang.Error` ended all workers at once.

**Cause.** `PluginLoader` caught four subclasses of `Error`. Any other escaped the background executor, which terminates
the node.

**Fix.** Every `Throwable` from registration refuses the version.

**Cost and limits.** A plug-in that calls `System.exit` still ends the process.

**Test.** `PluginRegistrationTest.refusesPluginThatThrowsAnyThrowable`.
