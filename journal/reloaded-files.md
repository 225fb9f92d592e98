# Files that change under a running node

## Problem

A node follows several files that an operator replaces: the cluster file, certificates, token key sets and plug-in jars. Each
had its own reader, and each failed in its own way. A reload had fewer checks than start-up. A failed one was remembered as the
current version, so it was never retried, and only a log line (for key sets not even that) told of it.

Reproduced with the release's commands: `--set world.seed=010` recorded seed 8, an empty `world-identity` was blamed on
`cluster.yaml`, and an export contains `gateway-0-players.pem` under the name that the manual tells the operator to replace. The
other causes below come from reading the release's code. Their tests use the new classes, so they were not run against it.

## Decisions

**One monitor.** `FileMonitor` syncs, reloads and reports every such file twice a second, and each loader is the one that
start-up uses. A truncation before another host's entry loses the `world` section, which start-up's identity check refuses. If
the operator has put `world` first, the minimum node counts catch most truncations. One that leaves a valid smaller cluster cannot
be told from an edit. For that case a worker that cannot pass probes now gives up its areas.

The first idea there was to report a stalled probe as unreachable storage, which the lock service already acts on. That rule spares
the sessions if more than half of the workers report it, which is right for an outage of the log and wrong here. A confirmed
renewal proves that the lock service has a majority, so a probe that fails beside it is the worker's own fault. The worker simply
stops renewing. Time without a valid session does not count, or every outage of the lock service would end all sessions.

**Key sets** are parsed key by key. Failing closed on a file that does not parse was rejected: a half-copied file would lock out
all players. Two issuers with the short form are refused, although the release accepted them, because no default can keep their
players apart without changing ids. A permission that the issuer may not grant refuses the token. Dropping it silently would hide
the mistake.

**Certificates.** The first version refused the pair of credential and authorities as one value. An existing transport test showed
the flaw: a bad credential then also blocks the removal of an authority. They now reload separately. Four transport tests had made
a peer misbehave by replacing its files while it ran, which a node now refuses. They start it with those files instead, and assert
the same. An expired certificate is refused as a replacement, but only warned of at start-up, since a proxy may not check it.

**Plug-ins** are copied at start-up, and the copy is validated, so there is no window between check and use. Keeping the bytes in
the heap was rejected, because heaps start at 128 MiB. `JarFile` compares no CRC, so the validator does. A backup fetches the copy
from a worker, and fails if two workers differ.

**Exports.** Making the administrator's directory the source of plug-ins and public certificates is the simplest rule, but hosts
that followed the old manual would be downgraded by their next export, and certificate renewal tools run on the host. So the host
is the source, and a later export writes only under other names. Exporting only changed jars was rejected: a rebuilt host would
silently get none.

**YAML.** SnakeYAML's resolver is replaced, so `010`, `1:30` and dates stay strings. Hexadecimal and `1_000` have one meaning, and
still work. Of 29 variants of a cluster file (encodings, line ends, indentation, quoting), 15 read the same, 13 were refused and one
lacked a key on purpose; one refusal was cryptic (`expected 1: value=1` for a quoted number), and now names the quotes. Of 25
variants of a key set, 14 read the same, four were refused as JSON, and seven had their key skipped with its reason.

## Tests

| Row | Test |
|---|---|
| A8 | `PluginSnapshotTest.runsBytesOfStartAfterJarIsOverwritten` |
| A22 | `PluginSnapshotTest.refuses*`, `SeveralHostsIT.backsUpRunningJarAndRefusesRestartWithDamagedOne` |
| A23 | The same `SeveralHostsIT` test, `ClusterCommandTest.refusesOutputThatIsNoLocalPath` |
| A13 | `TokenVerifierFactoryTest`, `JwtVerifierTest.refusesTokenOfShortRsaKey`, `ClusterConfigTest.retriesFailedReloadOfUnchangedFile` |
| A14 | `JwtVerifierTest.acceptsOneSpellingOfPlayerId` and `confinesIssuerToItsPlayerIdsAndPermissions`, `TokenVerifierFactoryTest.refusesIssuersThatSharePlayerIds` |
| A16, numbers | `ClusterConfigTest.namesFileFieldAndValue` and `keepsSpellingOfNameThatResemblesNumber` |
| A19 | `SeveralHostsIT.keepsSavingWithTruncatedClusterFile`, `ProbeTest.movesAreasAndLeasesOfWorkersThatCannotPassProbes` |
| C2, C8 | `TlsContextsTest` |
| C5 | `NameResolutionTest` |
| C10 | `ClusterDirectorySyncTest.syncsFilesThatChangeWhileNodeRuns` |
| C11 | `SeveralHostsIT.keepsFilesOfHostWhenExportIsCopiedAgain`, `PluginSnapshotTest.installsPluginsOfExportOnlyOnHostThatHasNone` |
| C16 | `ClusterDirectoryTest.namesDamagedIdentityFile`, `ClusterHealthTest.namesVersionsOfHalfUpgradedCluster`, `TlsContextsTest.warnsOfCertificateNearItsExpiration` |
