# Land claims stopped members' carts, and made zombies immortal

Found by an independent, model-run tester. A guild member's cart stopped at the first border inside the guild's land, and a member's drops never expired there. No stranger could kill a zombie whose home was claimed.

**Cause.** A crossing or step has no token, and the example recorded members only for machines. A killed zombie's successor spawns at its home in the attacker's edit, which the claim vetoed.

**Fix.** A member who spawns or moves an entity is recorded at the chunk's first block, and an admitted crossing carries that record on. The entity's own data would not do, because a step that removes the entity has deleted it.
An entity without an owner may spawn in any claim.

**Cost.** As with machines, a former member's entities stay admitted until the claim's permission changes.

**Tests.** Three of `ExamplesTogetherIT`.
