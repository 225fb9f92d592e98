# The erasure of an administrator left the claims beyond 128

Found by an independent, model-run tester. The erase rule of `examples/land-claims` stopped at 128 claims without a word, and the erasure then cleared the index of the others. With a block rule deployed,
86 scattered claims exceeded the 256 resources of an edit, and the player could not be erased at all.

**Fix.** The erasure releases 64 claims, and moves the rest of the index to a named record. A machine releases 64 in each tick, and then removes the record and itself.
Refusing the erasure would have made a legal duty depend on manual work. Ignoring claims of erased owners would have let any stranger's rejected edit lease the owner's record.

**Test.** `ClaimsPluginTest.releasesAnyNumberOfClaimsOfAnErasedPlayer`.
