# core-19: One edit with many slow calls expired the workers' sessions in turn

Found by the independent, model-run tester `u1`. Two interceptors that answered each other in 7 ms per call kept one edit
without a result for 40 s, while 27 sessions expired.

**Cause.** The timeout of 500 ms started again with each call of plug-in code, and one edit makes hundreds of calls in one task
of the event loop. No call timed out, so nothing was rejected or suspended.

**Fix.** The calls of an edit's preparation and of its current run share one timeout.

**Cost.** An edit whose calls take over 500 ms together is now rejected. The rule that runs at that moment is named and suspended,
even if another one used most of the time.

**Test.** `RuleSuspensionTest.callsOfOneEditShareOneTimeout`.
