# hang-24: a town saves nothing after a backlog

After a backlog, none of a town's edits was saved within 10 s for 40 s, while builders got 84%. In one run of `overload.yaml` on 0.3.0, the town's
goodput at the peak was 0.08% of that in the capacity phase, and the explorers' 45%.

**Likely cause.** Hot areas had a lower priority and only half of a worker's queue, and each refusal aborted the player's later edits. It was not isolated from the overload itself.

**Fix.** Both rules are gone, and [credits](../design/credits.md) keep the backlog short. The town then kept 72% at the peak, with no starved player.

**Test.** `CpuOverloadTest.overloadedTownDoesNotDelayOtherPlayers`, and the scenario's `goodput_ratio` for each group.
