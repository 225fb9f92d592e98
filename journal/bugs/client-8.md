# client-8: An edit acted on things that the player had not seen

**Found by:** model-run testers; the ignition by `views`.

**Symptom:** A TypeScript ignition destroyed blocks that were placed while it was in flight. In both SDKs, a late deposit or
break acts on a chest that replaced the one in view.

**Cause:** `igniteExplosive` sent no `blast_checksum`. `ExpectedBlock` names a type and contents, but no container identity.

**Fix:** The TypeScript client traces the blast through its view, sends the checksum and predicts the result.

An edit that creates a container now commits `RecordInstallation`, and the chunk keeps that version and player. Both SDKs, and so
the console, send the version of the chunk and of the open container with each expected block. The edit is rejected if another
player has installed the container since. An id in `ContainerUpdate` would not have covered the break of a chest that is not open.
The record is a mutation, because copies that replay deltas of an earlier release must stay equal.

**Cost:** Three varints per container in a chunk's state, and up to two per expected block.

**Tests:** "sends the checksum of a chain reaction at the world's edge" and "states the versions in which it saw a block and its
open container" in `prediction.test.ts`, `ReplacedContainerTest`, and "refuses a late deposit and a late break after another guest replaced the chest"
in the console's browser test. Each fails when its part of the fix is removed.
