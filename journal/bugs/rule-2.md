# rule-2: Pending block updates were dropped

Found by the independent, model-run testers `rules` and `duplication`. A furnace never smelted again after a deployment
without its plug-in was rolled back. A sensor missed an interceptor's change of its neighbor.

**Cause.** An update without a rule was removed. The updating block was exempt from all changes of its transaction, not
only from those of its own rule.

**Fix.** An update without a rule is postponed by 30 s. So that this does not last for ever, an edit removes the update
of a block that it turns into a type without a rule, and schedules none for such a block. Changes after the rule has
returned notify its block.

**Cost.** Each update of a removed rule costs one write per 30 s until its block changes. `scheduleBlockUpdate` loads
the chunk's terrain.

**Test.** `RuleReplacementTest.pendingUpdateSurvivesVersionWithoutItsRule`,
`ExtensionRulesTest.notifiesUpdatedBlockOfInterceptorsChange` and `keepsNoUpdateOfBlockWithoutRule`.
