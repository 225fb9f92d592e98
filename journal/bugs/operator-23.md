# operator-23: an edited `base_port` makes running nodes unreachable

**Open.** **Found by** an independent, model-run tester. After `base_port` was raised by 100 in a running cluster, `cluster status` called all 13 nodes unreachable,
`cluster restart` timed out, and restarted workers could not rejoin. None of them named the setting.

**Cause.** A running node keeps its ports and warns in its own status, but commands and new processes compute ports from the file, and so cannot read that status.

Not tried: a node could record its ports beside its lock file, for commands and starting nodes to compare. That would cover only the nodes of one machine.

**Test.** `EditedPortTest.namesBasePortThatDiffersFromRunningNode` is an expected failure.
