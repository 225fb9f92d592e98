# rule-11: a member's conveyor reaches the owner's private claim

**Found by.** The independent, model-run tester `sdk`.

**Symptom.** A member of one claim took all 5 items from a shared chest in another claim of the same owner.

**Cause.** As in [rule-5](rule-5.md), any machine on any land of the owner was admitted.

**Fix.** A member's record holds the owner and permission that admitted the member, and must equal those of the changed
chunk's claim.

**Test.** `ClaimsPluginTest.vetoesMembersConveyorFromAnotherClaimOfTheOwner`.
