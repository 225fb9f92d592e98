# Preconditions and prediction

## Late edits (F4)

An edit named only a position. After a stall of 2.5 s, breaking dirt took the full chest that a neighbour had put there. `LateEditTest`
replays that on simulated production servers. Its API is new, so it does not compile against the release, where the same edit without expectations is saved.

| Option | Verdict |
|---|---|
| An expected type in each built-in payload | Every rule and plug-in would repeat the check |
| The chunk's version | Rejects nearly everything in a town, where a chunk changes hundreds of times a second |
| "Unchanged since my view", by block | Needs a stored version for each block |
| **Expected blocks on the `Edit`, checked by the engine** | One check for all rules. A block must be in reach or in a declared chunk, so that it leases nothing distant, and contents only count if the player may open them. |

Two actions destroy things that a short list cannot name. An ignition reaches up to 25,000 blocks, so it carries a checksum, from a
trace that the rule and the SDK share. A cancellation names its offer. A closed chest that is replaced by one of the same type still passes:
the player saw no difference.

The maximum age is a deadline on the servers' wall clocks, checked when the rule would run, after the lookup of an earlier outcome. A
duration from the gateway would miss the time in a paused worker's socket and at an earlier gateway. Stamps cost an idle connection four
frames a second, so they are a separate feature that the SDK requests only with `maxEditAge`.

## Prediction (F5)

| Option | Verdict |
|---|---|
| One number per frame, "includes exactly the edits up to N" | The gateway would hold every part until all agree. A player who keeps editing may never reach such a moment, and split frames and paced links break it. |
| Versions in the reply only | Wrong when the effect comes first, when a snapshot includes an unanswered edit, and when another worker or connection repeats the outcome |
| Versions stored with each outcome | Changes the disk format, and enlarges every handover of a player's record |
| **Versions in the reply, and one rule for each of those cases** | The gateway needs no record of what it has sent, so slow links need nothing further |

Each rule was disabled once, with 10 seeds of the randomized test:

| Rule | Failing seeds | Scripted test that fails |
|---|---|---|
| A delta before its reply is announced (`early_effects`) | 7 | `effectThatPrecedesItsReplyIsCountedOnce` |
| A snapshot waits for the replies up to its position | 0 | `snapshotThatIncludesAnUnansweredEditWaitsForTheReply` |
| A reply without deltas reloads the view from its position | 5 | |
| A predicting client's view starts at its login, not its cursor | 0 | `nextGatewayConfirmsNoChunkThatLacksAnEditFromTheLostConnection`, written because nothing failed |

The randomized test (`PredictionTest`) compares blocks and item counts with a model after every frame, under stalls in both directions, lost
worker replies, lagging stores, reconnects and 1 KiB frames. 40 seeds passed. `PredictionIT` places 200 blocks on real processes, with two
reconnects: none flickers, where the release had 160.

Running the real rules in the client was considered. A view lacks owners, machines, closed containers and chunk data, and engine clients could
not share the code, so a prediction is a list of blocks and item counts. Crafting is not predicted, because the SDK has no recipes.

Stamps exposed a fault in the TypeScript client: any frame reset its login timeout. The browser test hung once, probably because it had dropped only the welcome.

| Row | Tests |
|---|---|
| F4 | `LateEditTest`, `ExpectedBlocksTest`, `PreconditionLimitTest` |
| F5 | `PredictionTest`, `PredictionIT`, `prediction.test.ts` |
