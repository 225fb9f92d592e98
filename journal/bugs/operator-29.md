# operator-26, -28, -29, -31, -32 and -33: status and the guards judge each node alone

**Found by** two independent, model-run testers, `hosts` and `volume`.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| operator-28 | A follower without entries for 30 s was `serving`, and the world `fully replicated`. | Heartbeats told it only whether the leader commits. | They carry its lag, and it is `failing` after 3 s. |
| operator-29 | With two stores cut off from the log, nobody could log in, and status said `being saved`. With one, `restart` stopped a second. | A store without the log does not know that it lags. | It is `failing` without the leader, or 8 s behind. |
| operator-32 | No worker or gateway reached two stores, and status was clean. | They reported it only if their peers did better. | They report their connections, and status judges each partition for each of them. |
| | With 19 partitions unserved, status said `being saved`. | The log lists a suspect copy as intact. | Stores list their readable copies. |
| | On a busy machine, healthy nodes were `unreachable`, and edits `not being saved`. | The timeout included the command's cold TLS code, and silence counted as failure. | That time does not count, and silence is unknown. |
| operator-26 | `restart` stopped a store beside a rebuilt one, and edits expired. | The rebuilt store was `serving` before its copies had a vote. | It is `recovering` until then. |
| operator-31 | With the link between two zones down, `restart` in the third stopped all edits. | No status showed links between followers. | The remaining voters must reach each other. |
| operator-33 | `down` broke a majority when the others' operations ports were closed. | It took silent nodes for stopped ones. | It refuses what it cannot show to be safe. |

The wait for a turn also counted against `--timeout`, however many hosts were ahead. It now starts again while other nodes take their turns.

All answers now come from [one function](../design/availability.md).

**Measured.** With about 2% of a core, the command of 0.5.0 called all 13 healthy nodes `unreachable`. This one, beside it, called none.

**Cost.** `down` also refuses for stores, and needs the other hosts' operations ports. `cluster up` of a wiped store returns only after the comparison.
Stores are `failing` during an outage of the log. A store's status grows by about 15 bytes for each partition.

**Tests.** `StatusAgreementTest` has the general test, and cases for operator-26, -29, -31, -32 and -33. The others are
`SmallMessageLinkTest.followerWithoutLargeAppendsReportsProblemUntilItHasThem`, `ClusterHealthTest.countsNoIntactCopyThatItsStoreDoesNotServe`,
`IdleTimeoutTest` and `StopTurnTest.refusesWhileOtherHostsDoNotAnswerAndOwnReplicasServe`.
