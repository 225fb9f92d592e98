# rule-18: An exception in a plug-in's own thread terminated the worker

Found by a model's review of what [core-18](core-18.md) left open, and reproduced on real processes. Rules must not block, so a
plug-in passes slow work to a thread. One edit whose task threw ended its worker with exit code 70, and two ended both workers.

**Cause.** The default handler of uncaught exceptions halts the node, whoever has created the thread.

**Fix.** A thread that plug-in code creates inherits a mark, and its exception is only logged. So is one in the common pool. The engine
also rejects an edit whose exception throws an `Error` from `getMessage`, which had replaced the session.
[rule-21](rule-21.md) replaced the mark.

**Loading and commit callbacks.** No input of a player or plug-in was found that reaches an exception there. A load uses only an image that a
majority of the stores agrees on, and the commit callbacks use no plug-in value but machine labels and messages, which are validated or
unrestricted. `ExtremePluginValuesTest` commits and reloads extreme owners, labels, schedules, keys and audiences. An exception there still
terminates the worker, because it means that an invariant is broken.

**Cost.** Two writes of a thread-local variable for each call of plug-in code; not timed.

**Test.** `RuleFaultsIT.survivesUncaughtExceptionInThreadOfPlugin` and `ExtremePluginValuesTest.rejectsEditWhoseExceptionThrowsErrors`, which
both failed before the fix.
