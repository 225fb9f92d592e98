# rule-5: a stranger robs a land claim

**Found by.** The independent, model-run tester `rules`, and `duplication`.

**Symptom.** Without bedrock, a stranger broke the block that stores the claim, and emptied a chest. A stranger's conveyor
from before the claim took 10 gold.

**Cause.** A new block type removes the block's data before the interceptor reads it. Every machine on the owner's land was
admitted, whoever owned it.

**Fix.** The interceptor stores a removed claim again, unless the edit is a release. A machine with an owner needs block data
that says which claim admitted it; a member's placement or change of the machine writes that.

**Failed attempts and cost.** Marking foreign machines when a chunk is claimed would have left stored claims open, so a member's
existing machine now waits until that member sets it again. The first fix recorded a member in chunk data at any change. The
model-run tester `membership-access` showed that an undo then skipped a member's theft, and that reverting a flood of the
claim's block removed the claim again. `addsNoDataToMembersWithdrawal` and `keepsClaimWhenWaterFlowsIntoItsBlock` cover both.

**Test.** `ClaimsPluginTest.keepsClaimWhoseBlockIsBreakable` and `vetoesStrangersConveyorThatPredatesClaim`.
