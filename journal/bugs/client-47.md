# client-47: A frame that arrived with the upgrade request was dropped

Found when `WebSocketServerTest.echoesFramesBeforeUpgradeResponseAndAfterKeyUpdates` timed out on a busy machine. In a loop, 4 of 953
connections lost their first frame. It affects only a client that sends before it has the upgrade response, which RFC 6455 forbids.

**Cause.** If one decrypted buffer held the request and the frame, the HTTP decoder passed the frame on when the upgrade removed it.
Netty puts the frame decoder before that handler, so nothing decoded those bytes.

**Fix.** `SingleRequestFilter` returns them to the frame decoder.

**Test.** `WebSocketServerTest.echoesFrameInSameRecordAsUpgradeRequest`, which failed before the fix.
