# rule-4: one failure stops all auctions

**Found by.** The independent, model-run tester `access`, with `rules` and `duplication`.

**Symptom.** A full mailbox, a lowered stack limit, an undone bid, a broken block (0,0,0) and a claim of chunk (0,0) each
stopped all auctions. Collecting 2,400 deliveries exhausted a worker's heap.

**Cause.** A mailbox was one record with a one-slot container per delivery, named by their count, and a collection rebuilt it
in quadratic time. Any rejection failed the step that settles all auctions. The machine was started once, in a block assumed
to be bedrock.

**Fix.** A mailbox is a stack of records of 4,096 slots, in which equal items merge; stored mailboxes are still collected,
256 containers at a time. A settlement delivers what the escrow holds, and cancels an incomplete sale. Each new auction
starts the machine if it is missing, an interceptor keeps players from removing it, and the claims example admits a plug-in's
new machine in the bottom layer.

**Alternatives and cost.** Turning the machine's block into bedrock needs no interceptor, but would destroy a player's block.
With the example installed, every chunk edit now runs an interceptor, and opening an auction leases chunk (0,0). Neither was
timed.

**Test.** `AuctionPluginTest`: `collectsThousandsOfRefunds`, `settlesIntoStoredMailboxWithMissingContainer`,
`cancelsSaleWhoseEscrowLacksPayment`, `restartsRemovedSettlementMachine`, `vetoesRemovalOfSettlementMachine`;
`ClaimsPluginTest.admitsOtherPluginsMachineInBottomLayerOnly`.
