# After an accepted rollback, a pending acceptance swapped the items of another offer

Found by an independent, model-run tester. A offered 50 diamonds for a stone, and B accepted while the log was down. The operator accepted a rollback that discarded the offer.
A then offered a stone for 50 diamonds under the same id, B's client resent its acceptance, and B paid.

**Cause.** An offer's id is its sender's sequence number, and a rollback or the choice of a branch issues those numbers again.

| Option | Result |
|---|---|
| An id that is unique across histories | The manual promises that the id is the sequence number, and clients cancel offers by it. |
| Skip sequence numbers at the first login after a rollback | It changes the player's record and the window of resent edits. Not tried. |
| Expire every edit that a client resends with a cursor from a discarded history | It misses edits that wait at a gateway, and clients without views. Not tried. |
| **A precondition on the offer's expiration tick** | Chosen. The world time continues across a rollback, so no two offers share both values. |

**Fix.** `AcceptTrade.expiration_tick`, which the TypeScript SDK and Java's `PredictedView` take from the offer in view, like their other preconditions.
The auction example derived its ids from sequence numbers too, and now includes the tick.

**Remainder.** An acceptance without it is as before: one from an older SDK, or from `client.submit` in Java.

**Tests.** `WildhearthPluginTest.rejectsALaterOfferWithTheSameId`, `PredictedViewTest.acceptsOnlyTheOfferInViewEvenIfItsIdRecurs`, and its counterpart in `prediction.test.ts`.
