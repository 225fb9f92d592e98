# core-12: A stopped partition stopped machines of other partitions

Found by the independent, model-run tester `membership`. After a worker's failure, 11 of 24 machines in healthy
partitions made no step in one case, and 3 of 24 in another.

**Cause.** Every owner counted as banned until the list of bans had been read, which never happened if its partition was
stopped. Listings of stopped areas also filled all 64 slots.

**Fix.** Without the list, the worker reads the ban in the owner's own record. A listing frees its slot after 500 ms.

**Cost.** A machine still waits if both the list and its owner's record are unavailable.

**Test.** `UnavailablePartitionTest`.
