# operator-27: a rolling restart disconnects the second gateway's players

**Found by** an independent, model-run tester. With 240 players, over 200 got `the gateway is stopping` without a redirect.

**Cause.** A restarted gateway starts with a share of 0 and fills over half a minute. `findDrainTarget` took only a gateway whose share includes the player,
so the next gateway to stop had no target. Its players then reconnected to that very gateway.

**Fix.** The last choices ignore shares, and then the verdicts on slow nodes too.

**Cost.** A gateway that has just started may get all players of another, at the rate of the drain.

**Test.** `RedirectTest.stoppingGatewayRedirectsToGatewayThatIsStillFilling`.
