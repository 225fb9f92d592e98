# store-27: An altered status row outvoted two correct copies

Found by the independent, model-run tester `w1`. One store had an old row of a chest, and one bit set in its status row's branch position.
The other two declared themselves damaged, and only the wrong copy could be chosen, which lost a saved edit.

**Cause.** A comparison takes the highest branch position that any copy reports for an operator's choice, because a store can learn of
the choice later than its peers. That field was trusted as RocksDB returned it.

**Fix.** The status row has its own checksum, like the header row of [store-20](bug-store-20.md). A mismatch marks that copy as damaged.

**Limit.** A row that 0.2.0 wrote gains its checksum at the copy's next comparison.

**Test.** The second case of `RecoveryTest.replacesACopyWhoseHeaderHasAnAlteredPosition`, which failed before the fix.
