# store-27: An altered status row outvoted two correct copies

Found by the independent, model-run tester `w1`. One store had an old row of a chest, and one bit set in its status row's branch position.
The other two declared themselves damaged, and only the wrong copy could be chosen, which lost a saved edit.

**Cause.** A comparison takes the highest branch position that any copy reports for an operator's choice, because a store can learn of
the choice later than its peers. That field was trusted as RocksDB returned it.

**Fix.** The status row has its own checksum, like the header row of [store-20](store-20.md). A mismatch marks that copy as damaged.

**Failed attempt.** The first checksum was a varint that old rows lacked. The model-run tester `x2` set a continuation bit, which joined two fields,
so that the last field consumed the checksum and the row passed as an old one. A row with a checksum now ends with a byte that ends no varint.
`CheckedRowCodecTest.refusesEveryAlteredByte` fails on the first version.

**Limit.** A row that 0.2.0 wrote gains its checksum at the copy's next comparison.

**Test.** The second case of `RecoveryTest.replacesACopyWhoseHeaderHasAnAlteredPosition`, which failed before the fix.
