# client-8: An edit acted on things that the player had not seen (partly open)

**Found by:** model-run testers; the ignition by `views`.

**Symptom:** A TypeScript ignition destroyed blocks that were placed while it was in flight. In both SDKs, a late deposit or
break acts on a chest that replaced the one in view.

**Cause:** `igniteExplosive` sent no `blast_checksum`. `ExpectedBlock` names a type and contents, but no container identity.

**Fix:** The TypeScript client traces the blast through its view, sends the checksum and predicts the result. The replaced
chest is still open and was not attempted: it needs an identity in the stored container and in the protocol.

**Test:** "sends the checksum of a chain reaction at the world's edge" in `prediction.test.ts`. `ReplacedContainerTest` is
the expected failure.
