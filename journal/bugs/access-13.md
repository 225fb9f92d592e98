# access-13: Extending a ban resumed the player's machines

Found by an independent, model-run tester. After `ban --duration 1d --suspend-machines`, a `ban --duration 30d` let the player's
conveyor run at once.

**Cause.** The fix of [access-5](access-5.md) compared only the ends of the two bans.

**Fix.** Such a ban is refused, with the advice to repeat the option or to `unban` first.

**Test.** `BanTest.refusesExtensionThatResumesSuspendedMachines`, which failed before the fix.
