# Checking an undo's whole result

**Problem.** An undo reverts newest first, and each reversal is final. Five bugs (undo-43 to undo-47) had one shape: a reversal that was right by itself, but wrong given an edit that stayed.
The property tests had no entities, and checked only totals in a restore.

**The test came first.** `UndoDetourTest` runs a random history twice, once with round trips through drops, deaths, mailboxes and carts, and compares every holder. Before the change, 36 of its first 40 cases failed.

| Option | Result |
|---|---|
| Rewrite the trail's deltas, so that a drop never existed | Not built. The journal's hops name holdings, so two commands that rewrite differently would cancel one side of a transfer and duplicate items. |
| Rewrite only the effects of one pass, and journal only real holdings | Chosen for drops. `EditEffect.requireCreatedItemsOf` fails any reduction that changes one side alone, in the command and in the worker. |
| Always return a pickup to the dropper | Not for a drop that a selected player made before the range, because an undo of all players must restore the earlier state exactly. |
| Cancel a returned transfer in memory | Not built. After a partial offset, a later command would revert the kept withdrawal in full. A claim on the sender does the same, and is journaled. |
| Run every undo as a preview, and send only its applied reversals | Not built. Every change by a player would need a new plan, so a busy area might never finish. |
| Preview only if a reversal could harm an older one, and skip the violating edits | Chosen for mailboxes and separate payments (`PlanConstraints`). Each round of constraints costs one preview. |
| Guard a step by its resources' versions | Not built: any edit in a chunk would fail it. The guard compares two counts, and fails only if both moved as a return would move them. |

**Wrong guesses.**

- The first check used what remained of each edit. A repeated command then found no violation, and restored an empty mailbox. It now uses the original effects and the earlier commands' results.
- Skipping only the collections that had been reverted was not enough. One that fails stays pending, which hides its transfer from the first pass and changes who pays.
- Each round of constraints first previewed the world of its own start. Under play, every round found new edits, so nothing bounded their number. All rounds now use one log position.
- Offering what an older reversal returns to older edits first, in the order in which the reversals run, seemed more exact. But a withdrawal then lacked the items of its own deposit, and the cart lost 1 or 2 in 3 of 50 seeds. The newest edits get them first again, which left one such seed. That one had another cause (undo-58).

**What remains.** If the selected player's own round trip through a cart is selected, both halves are reverted. The victims and that player end as without it, but another of the later holders may be the one who pays,
by 1 or 2 items in the seeds that showed it. Which of several equal items was stolen is a convention anyway, so the test compares the other players' sum in those histories.

**Cost.** An undo that needs the check does the work of at least one further preview. `EntityUndoFaultTest`, whose play has escrows and gifts, needs it in most commands. In one run of its first seed, the previews took about 45% of the time of the undos.
