# client-12: Split frames parted related fields

Found by the independent, model-run tester `views`. A correction lost `is_teleport`, the welcome its stamp, and a chunk
its block data. A login refusal exceeded `max_frame_bytes`.

**Cause.** Large frames were divided between any two fields. Refusals quoted the token without a bound.

**Fix.** A client that accepts fragments gets the whole frame as fragments, and both SDKs always accept them. A
refusal's message has at most 900 bytes. Without `max_frame_bytes`, frames above 65,535 bytes are still divided.

**Cost.** No part of a large frame is applied before its last fragment.

**Test.** `FrameLimitTest`.
