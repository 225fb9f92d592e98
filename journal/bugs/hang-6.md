# A burst of large edits closed the link to a worker

Found by the model-run tester `access`. 150 players sent 128 edits of 8 KiB during a log pause, and all were disconnected.

**Cause.** `WorkerLink` wrote its whole batch regardless of the send queue, which closes the connection at its limit. Each reconnection repeated that.

**Fix.** Messages carry about 1 MiB of payload at most, and wait for a writable connection. Waiting transmissions that a resend has replaced are dropped.

**Cost.** None measured.

**Test.** `WorkerLinkTest` fails without the fix.
