# undo-26: One paused player kept all auctions from settling

Found by the independent, model-run tester `x2`. After an interrupted undo of a seller, another player's auction had not settled 26 s after its end.

**Cause.** The auction example settles the oldest due auctions in one step. A delivery to a paused player defers the whole step, and each later
step began with the same auction. The pause lasts up to 10 minutes after an interruption.

**Fix.** While an auction is overdue, every second step takes a random range of the due ones. This also passes an auction that fails for any other reason.

**Cost.** A backlog of overdue auctions drains at about 11 a second instead of 16, by calculation.

**Limit.** An undo that selects the opening of an auction pauses the list of auctions, which every step changes. That is the pause's purpose.

**Test.** `AuctionPluginTest.settlesAuctionsBetweenOnesWhoseStepsFail`, which failed before the fix.
