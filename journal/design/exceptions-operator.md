# Exceptions of backups, undo and upgrades

The documents of 0.2.0 made 44 exceptions to their promises, which a model-run tester numbered. Each was checked against
the code for a wrong result, a loss or a leak under default settings. This file has X36 to X40, X43 and X44.

| Id | Exception | Verdict |
|---|---|---|
| X36 | A restore to a time used the plug-ins of the preceding full backup. | Fixed with [backup-3](../bugs/backup-3.md). |
| X36 | `backup follow` exits at a gap. | No wrong result. It exits with 1, names the remedy, and the alert fires. The missing records exist on no store. After a rollback, going on by itself would decide for the operator that the lost edits stay lost. |
| X37 | `backup load` cannot check the whole world's census. | No wrong result. That check compares the full backup's files with its manifest. `backup create` made it before it wrote `SHA256SUMS`, and `load` verifies those checksums, so it reads the same bytes. |
| X37 | `--time` and audit times use the workers' clocks. | No fix is possible, because no node knows the true time, and any other clock can be as wrong. A wrong clock selects another log position, whose state did exist and has only whole edits. `restore` prints it, and `--position` needs no clock. [backup-11](../bugs/backup-11.md) removed the backup host's clock. |
| X38 | An undo cannot be undone. | No wrong result: without `--apply` it only prints what it would do. Reverting one would be a feature. |
| X38 | A later holder is not repaid. | It stays. Only items that the selected player took are followed, totals are conserved, and the preview names each holder. The selected player's own trades are reverted on both sides. A holder who paid a third player loses that payment's worth; `--no-follow` leaves the loss with the victim. [undo-3](../bugs/undo-3.md) to [undo-7](../bugs/undo-7.md) removed the cases that took too much or from the wrong player. |
| X38 | The remainder of a partly reverted edit is not attempted again. | No wrong result: the report lists it, and nothing is created or destroyed. |
| X39 | A concurrent write of an equal value is not recognized. | Fixed with [undo-9](../bugs/undo-9.md), [undo-19](../bugs/undo-19.md) and [undo-24](../bugs/undo-24.md). A machine's or block update's equal write of block data still does not count; it changes no value. |
| X39 | A conveyor ring can leave an item in another container. | Fixed with [undo-12](../bugs/undo-12.md) and [undo-13](../bugs/undo-13.md): machines pause during the command. |
| X40 | `--area` omits crafting and trades, and `--keep-data` on a balance duplicates value. | Neither option is a default. Without them, both cases are reverted or reported. |
| X40 | Edits after the command's start, or of 0.1.0, are not reverted. | The first are outside the selection. For the second no fix is possible, since their old values were never stored; the report says `NOT_RECORDED`. |
| X40 | An undo bypasses interceptors. | Intended: a land claim must not protect what a griefer did. It needs the administrator's credential. |
| X43 | An upgrade needs all nodes stopped, and older versions cannot read migrated data. | No wrong result or loss. |
| X43 | An upgrade from 0.1.0 with one empty and one lagging replica needs `force-rejoin`. | The group waits and saves nothing. The files of 0.1.0 name no world, so only an operator can tell a lagging directory from a foreign one. |
| X44 | Kubernetes pods, Grafana, cloud load balancers, 1,000 machines and five replicas at full population were not run. | Still not run. This limits the evidence, and describes no behavior. |
