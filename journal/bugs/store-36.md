# store-36: a rolled-back log overwrote the stores' record of its history

**Symptom.** After an accepted rollback of the log, a replica exited with `reassigned_position`, although every store had the same history.
An unrelated change of timing exposed it in `RollbackStoresTest.continuesFromManyRunningStores`, with nine stores.

**Cause.** A store's first request on a feed names its history, and the log sends no state until it has reached that position. But a heartbeat that was due between
the connection and that request found no unconfirmed history, and sent the rolled-back log's incarnations. Five stores replaced their own list with it.
The recovery then took one of these lists, and gave the recovered positions to the wrong incarnation. By reading, the same heartbeat of a log that is further ahead
would also have replaced the store's witness, and so hidden a rollback; that was not reproduced.

**Fix.** A feed sends nothing before its first request.

**Test.** `FeedSubscriberTest.sendsNoRecoveryStateToStoreThatIsAheadOfTheLog` fails without the fix.
