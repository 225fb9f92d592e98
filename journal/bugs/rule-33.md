# A stranger's spring floods a claim whose own water touches the border

**Open.** Found by an independent, model-run tester. The example sets back only an outside update that turns air into water.

Setting back a higher level too would not be enough: the spring also notifies the claim's own border block, whose update reads the stranger's level and counts as the owner's.
An interceptor sees an update's changes, but not which neighbors it has read. This is from reading the code; no fix was built.

**Test.** `ExamplesTogetherIT.springOfStrangerFloodsNoClaim` is an expected failure.
