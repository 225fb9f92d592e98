# erasure-3: An undo restored an erased player's data with a removed entity

Found by an independent, model-run tester. A player named a pet, a griefer removed it, and the player was erased. The undo of the griefer restored the name. No erase rule can clear a key of an absent entity.

**Cause.** A reversal checked only its edit's author and the player records that it changed. Three switches over mutations also had a default case that omitted a machine's configuration:
the erasure's old values, the audit's withheld values, and that check.

**Fix.** A worker skips a reversal that restores data of an entity whose owner is erased. The command also skips one that restores an entity's value or a configuration that an erased player wrote (`ErasedValues`).
An entity's value whose write has expired counts as erased if any erasure followed the edit. All of these use `RuleValue`, whose switches have no default.

**Cost.** Once a player has been erased, an undo that restores such values scans their resources' whole trail. A machine that an erased player configured or removed is no longer restored.

**Tests.** `ErasureTest.restoresNoRemovedEntityWithThePlayersData` and `restoresNoMachineThatThePlayerConfigured`.
`storesNoOldConfigurationOfAMachineThatAnEraseRuleRemoves` and `WithheldValuesTest` cover the other two switches.
