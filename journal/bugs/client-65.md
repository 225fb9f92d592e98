# client-65: `maxEditAge` does not bound the age of a stale view

Found by an independent, model-run tester, on real processes.

**Symptom.** All stores were paused, and another player replaced a stone with diamond ore. Three seconds later, a client with a maximum age of 1.5 s still showed the stone,
broke it without expectations, and got the ore.

**Cause.** A stamp was the gateway's present time, so it measured only the network's delay. The same held for changes that a slow link kept in the gateway,
and for the `Welcome` of a resumed login, which renewed the stamp of a view that was as old as the outage.

**Options.**

| Option | Result |
|---|---|
| Send no stamp while any part is stale | One distant chunk, or stores that always lag by 150 ms, would expire every edit. Not built. |
| Use the statuses of parts | A gateway learns of a lag only from a later position in a reply or at another store. In `ViewStampTest`, stores that were all stalled for 4 s made no part stale. |
| The SDKs date each part | Does nothing for released SDKs, and the Java client keeps no statuses. Not built. |
| The gateway subtracts the measured lag of the parts on which the player can act | Chosen. It needs no new field, and works for released SDKs. |

**Fix.** The log's leader already sends its position to gateways every 50 ms. `LogTimeline` records when each position became known, which dates a subscription's watermark.
`ViewAge` takes the oldest of the inventory, the open containers and the chunks within 13 blocks, and counts the time for which the connection has not carried a part's changes.
`StampWriter` puts the stamp behind the changes that it covers. A first login's first stamp is still the present time, because it dates edits that were made without a view.

**Cost.** An edit with a maximum age now expires if those parts lag by that age, even if nothing in them has changed. A healthy stamp is 20 to 40 ms older.
Only connections with `VIEW_STAMPS` compute the age.

**Not covered.** A plug-in's action on a block beyond the reach is dated by the nearby parts. A gateway that reaches neither the log nor any store, and gets no reply, cannot see a lag.

**Tests.** Four of the five cases of `ViewStampTest` and both of `EditAgeTest.editExpiresIfStoresKeptItsViewStale` failed without the fix.
`ignoresStaleChunksBeyondReach` and `failureOfOneStoreExpiresNoEdit` guard against needless expiries.
