# rule-21: An exception in a plug-in's callback on a JDK thread terminated the worker

Left by [rule-18](rule-18.md), and found by a model-run tester on real processes. A rule wrote to an `AsynchronousFileChannel`, and its
`CompletionHandler` threw. Each such edit ended one worker.

**Cause.** Plug-ins' threads were identified by an inheritable thread-local variable, which the JDK's threads for asynchronous channels do not
inherit. The threads of a terrain plug-in had no mark either.

**Fix.** The node registers its own threads in `NodeThreads`, and an uncaught exception terminates it only on those. Callbacks of event loops and
tasks of their executors report their failures directly, as before.

**Cost.** A new thread that the node depends on must be registered. The two thread-local writes for each call of plug-in code are gone.

**Test.** `RuleFaultsIT.survivesUncaughtExceptionInThreadOfPlugin`, whose two new cases failed before the fix. `ThreadFailureHandlerTest` checks
that the node's own threads still terminate it.
