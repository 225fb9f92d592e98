# hang-44: a link that drops large packets stops all edits under a live leader

**Found by** an independent, model-run tester, `hosts`.

**Symptom.** The links of the log leader's zone dropped packets above 1,400 bytes. No edit was saved until the repair. In one of four runs, only the
players of the leader's zone kept saving.

**Cause.** The appends stuck, while the heartbeats on the second connection kept the leader in office. The variant reproduces in the simulator: the other
zones' workers lost their commit connections at their first large batch, so no large append existed. Replicas rank themselves by the clients of the
partition map, whose small messages still passed. All three ranks stayed equal, and the leader kept its one worker.

**Fix.** Every connection regularly sends a full segment, so such a link fails for all of them. A leader whose appends reach no majority also steps down,
and campaigns late. The [design entry](../design/padded-keepalives.md) has the options and the cost.

**Tests.** `SmallMessageLinkTest` failed in 18 of 22 cases without the Raft change. `BlackHoleTest`, for both leaders, failed in 11 of 40 seeds without the periodic padding.
`TransportTest.sendsFullSegmentOfPingsBeforeFirstFrameAndPeriodically` checks the real transport.
