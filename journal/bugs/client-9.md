# client-9: A client kept blocks of a discarded history

**Found by:** the model-run tester `known`.

**Symptom:** All disks were rolled back, and another edit gave a chunk the same version. A client that reconnected later kept the old
block. After `world choose-branch`, the same happened to a disconnected client, and to a chunk in the margin of a connected one's view.

**Cause:** A gateway confirmed a client's chunk by its version alone.

**Fix:** A cursor (format 2) has a hash of its position's log incarnation and of all decisions: replaced copies, chosen branches and
accepted rollbacks. If the hash differs, the welcome unloads every chunk. On a decision, a gateway unloads that partition's chunks of
its connected clients, and only then gives them a cursor with the new hash. No SDK had to change.

**Cost:** 4 bytes per cursor. A client that was disconnected during any decision, or during 64 changes of the log's leader, loads its
whole view again.

**Tests:** `CursorTest.confirmsNoChunkFromHistoryThatAllNodesHaveLost`, `LogRollbackTest.endsClientWhoseSavedEditsAreLost` and
`DiscardedBranchViewTest`. All failed before the fix.
