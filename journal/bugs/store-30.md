# store-30: An altered audit status row terminated its store

Found by a model that reviewed the fix of [store-27](store-27.md), and reproduced in the simulator with one flipped bit. Of four alterations,
three went unnoticed, and one terminated the store about a second after its start.

**Cause.** The row that lists a copy's unconfirmed audit records was trusted as RocksDB returned it. An altered range can give fetched
records a vote, or withhold correct ones.

**Fix.** It has a checksum, like the header and status rows. A mismatch marks that copy as damaged. A row without one is still read.

**Cost.** Five bytes per partition that has unconfirmed records.

**Test.** `MajorityAuditTest.replacesCopyWhoseAuditStatusIsAltered`, whose four cases failed before the fix.
