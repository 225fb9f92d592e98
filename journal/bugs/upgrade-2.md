# upgrade-2 and backup-37: A running tool changed a cluster whose disks were put back

Found by an independent, model-run tester.

**Symptom.** All disks were put back from a snapshot while `backup follow` ran. backup-37: two log replicas stopped for good with `a admin is ahead of the commit log`.
upgrade-2: every node activated the version that the tool had learned, or nodes of the previous release stayed `failing`. The command never exited.

**Cause.** A tool announced its version and its log position as a node does. By the code, the console's placement version also made the lock service assume that it had lost state.

**Fix.** Nodes ignore a tool's log position and placement version, and refuse a connection on which it announces a higher cluster version.
Nodes of 0.5.0 do none of that, so tools also stop sending such values. A tool's own version follows a rollback of the log. See the [design](../design/tools-are-no-witnesses.md).

**Cost.** A tool fetches the whole placement from each new lock leader. A request that needs a new version fails on a wiped node until that node has met a peer.

**Tests.** `ClusterVersionTest.toolChangesNoNodeThatIsBehindIt`, `refusesAdditionOfToolUntilItHasTheVersion` and `toolReturnsToVersionOfRolledBackLog`, and `RunningToolRollbackTest`.

**A later find.** An independent, model-run tester showed that moments after the rollback of an idle finalization still restored as finalized, because a restore took the highest version of all its files.
Files without records now count only as the last file (`AlteredSeriesTest.ignoresFinalizationThatWasRolledBack`). Release 0.5.0 still refuses those files, so it restores only from the next full backup.
