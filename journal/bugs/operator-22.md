# operator-22: a wrong JVM option made `cluster restart` leave a node down

A tester of [operator-17](operator-17.md) mistyped `jvm.options`, and then `jvm.cpu_list`. `cluster restart` stopped the first node, could not start it again,
and ended with the cause. Nothing was lost, but a value in the cluster file had taken a running node down.

Only a JVM knows its options, and only the node's host its processors, so `init` and the reload cannot check them. `JvmOptionCheck` now runs `java -version`
with the node's heap, collector, options and affinity before each stop.

Agents, remote management, logs and recordings are omitted from that command. They would bind the running node's ports or rotate its files, so a correct
option would fail the check or do harm. A wrong one of those still ends the restart at the first node.

Test: `HeapSettingsIT.refusesRestartWithSettingsThatNoJvmAccepts`. Without the check, the node's process is gone.
