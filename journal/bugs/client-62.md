# client-62: an admission in the frame of the first queue position is ignored

**Found by** an independent, model-run tester. About one waiting login in 2,000 hung until the gateway's timeout of 10 s.

**Cause.** The position and the admission went to the same unsent frame, and both SDKs accepted `is_ready` only after a position in an earlier one.

**Fix.** The gateway sends the position in a frame of its own in that case, for released SDKs. Both SDKs accept the combined frame, for released gateways. It costs nothing else.

**Tests.** `LoginQueueTest.sendsAdmissionInLaterFrameThanPosition`, `WildhearthClientTest.repeatsHelloAfterAdmissionInFrameOfFirstPosition`, and its equivalent in `redirects.test.ts`.
