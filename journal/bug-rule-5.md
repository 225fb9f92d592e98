# rule-5: a stranger robs a land claim

**Found by.** The independent, model-run tester `rules`, and `duplication`.

**Symptom.** Without bedrock, a stranger broke the block that stores the claim, and emptied a chest. A stranger's conveyor
from before the claim took 10 gold.

**Cause.** A new block type removes the block's data before the interceptor reads it. Every machine on the owner's land was
admitted, whoever owned it.

**Fix.** The interceptor first stores a removed claim again, unless the edit is a release. A machine with an owner needs a
record in its chunk that the claim has admitted that player; a member's first change there writes it.

**Alternatives and cost.** Marking foreign machines when a chunk is claimed would have left stored claims open. After the
deployment, a member's existing machine waits until that member changes something in its chunk.

**Test.** `ClaimsPluginTest.keepsClaimWhoseBlockIsBreakable` and `vetoesStrangersConveyorThatPredatesClaim`.
