# A fast caller was once suspended on saturated cores

**Open.** `RuleSuspensionTest.savesFastEditsAfterTimeoutsOfManyPlayers` failed once while other tests used all cores, and has run alone since. The cause is not traced, so there is no expected-failure test.
