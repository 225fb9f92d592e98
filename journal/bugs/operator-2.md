# operator-2: A command run as root made files unreadable for nodes

Found by an independent, model-run tester, without a script.

**Symptom.** `cluster remove` left `cluster.yaml` as `root 0600`. Other users' nodes then failed with an error about
YAML.

**Cause.** `DurableFiles.replaceFile` renamed a new private file over the old one. New keys, directories and lock files
also belonged to root.

**Fix.** A replacement gets the original's mode, group and owner. New entries get the owner of their directory. A
cluster file that cannot be opened is reported with the user and the cause.

**Cost and limits.** Only root can keep a foreign owner. A node that root starts without a systemd unit still runs and
writes as root.

**Test.** `FileOwnershipTest`. Its two ownership cases need root.
