# core-8: A burst of messages terminated the worker

Found by the independent, model-run tester `core`. 1,500 machines sent messages while the log paused. All three workers
exited when it continued.

**Cause.** All messages of 10 ms of commits formed one frame, which exceeded the transport's limit. Uncommitted edits
also retained their messages outside any limit.

**Fix.** Replies and messages count toward the uncommitted bytes. `MessageLink` sends frames of about 256 KiB while the
connection is writable, from a queue that is bounded by bytes.

**Cost.** Messages beyond that queue are dropped, and counted in `worker_dropped_messages_total`.

**Test.** `MessageBurstTest`.
