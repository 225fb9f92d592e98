# Files that change under a running node

## Problem

A node follows several files that an operator replaces: the cluster file, certificates, token key sets and plug-in jars. Each
had its own reader, and each failed in its own way. A reload had fewer checks than start-up. A failed one was remembered as the
current version, so it was never retried, and only a log line (for key sets not even that) told of it.

The tests below use new classes, so they do not compile against the release. Each row was therefore also run on real processes of
both versions: 12 nodes in three exported directories, on three loopback addresses, with the SDK as the player.

| Row | Input | Release | Now |
|---|---|---|---|
| A8 | Overwrite the jar, then run a rule that loads a class for the first time | Answers `version-2` | `version-1` |
| A22 | Half of a jar, and restart both workers | Succeeds; `unknown action` | Refused with the name; the workers keep running |
| A22 | A second jar with the same rule id | The worker stays down, with a stack trace | Refused before the worker stops |
| A23 | Jars only on the hosts; `s3://bucket/day` | `Verified` without `plugins/`; `Verified` in `s3:` | Has the running jar; refused |
| A13 | Remove a key, and add one on brainpoolP256r1 | The removed key logs in; no log line | Refused; the log and `status` name the skipped key |
| A13 | A key of 1,024 bits | Logs in | Refused |
| A14 | `sub` of `007` and `+7` | Both log in | Both refused |
| A16 | `seed:` `010`, `1:30`, `0b11`, `0x10` | 8, 90, 3, 16 | Three errors, and 16 |
| A19 | Truncate before the second host | 6 of 6 edits time out; all `serving` | 6 of 6 saved, with warnings. Also refused with `world` first. |
| C2 | Another private key | `reloaded`; no login succeeds | The old certificate stays, with a warning |
| C5 | A new address in `jdk.net.hosts.file`, and start a lock replica there (one run each, on a busy machine) | `cluster up` takes 23 s | 6.6 s, the JVMs' start included |
| C10 | `strace` of a gateway while `cluster.yaml` is copied | No fsync of it | One |
| C11 | A public certificate and a newer jar on the host; export and copy | Both are replaced, the certificate live | Both stay |
| C16 | Garbage in `world-identity`; a certificate with 5 days left | Blames `cluster.yaml`; no warning | Names the file; warns |

Not run on the release: two issuers (A14), `chown` of a key set (A13), the SDK's half of C5, and a half-upgraded cluster (C16).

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
players apart without changing ids. At first explicit ranges could not overlap either, which left a studio with two
issuers for the same accounts no way to upgrade; `shares_players_with` states that intent. A permission that the issuer may not grant refuses the token. Dropping it silently would hide
the mistake.

**Certificates.** The first version refused the pair of credential and authorities as one value. An existing transport test showed
the flaw: a bad credential then also blocks the removal of an authority. They now reload separately. Four transport tests had made
a peer misbehave by replacing its files while it ran, which a node now refuses. They start it with those files instead, and assert
the same. An expired certificate is refused as a replacement, but only warned of at start-up, since a proxy may not check it.

**Plug-ins** are copied at start-up, and the copy is validated, so there is no window between check and use. Keeping the bytes in
the heap was rejected, because heaps start at 128 MiB. `JarFile` compares no CRC, so the validator does. A backup fetches the copy
from a worker, and fails if two workers differ. Rule ids are known only to the plug-ins' code, so `restart` registers them in a child
process first. The command's own process would lack the worker's system properties, and a plug-in could hang or end it.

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
| A22 | `PluginSnapshotTest.refuses*`, `ClassPathTest`, `SeveralHostsIT.backsUpRunningJarAndRefusesRestartWithDamagedOne` and `refusesRestartWithRuleIdOfTwoPlugins` |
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
