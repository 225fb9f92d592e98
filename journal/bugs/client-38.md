# client-38: The TypeScript client reopened all containers in one frame

**Found by:** a model-run tester, as a lead from reading the code.

**Symptom:** With 1,100 containers that were opened while disconnected, one frame had all requests. That exceeds the gateway's 4,096 fields, whose
`LIMIT_EXCEEDED` is final. Fewer could overdraw the margin that the client keeps to the request limit. It was reproduced against a fake gateway only.

**Cause:** The pacer admitted a frame, and the frame took every unsent open or close.

**Fix:** A frame takes 32, and each waits for the pacer, as in the Java SDK. No open overtakes a close.

**Test:** "paces the reopening and closing of many containers" in `java-parity.test.ts`, which failed before the fix.
