# Forgotten drops use their owner's quota for ever

**Open.** Found by an independent, model-run tester. A drop of `examples/survival` expires in a step, which needs a player within 64 blocks. No fix was tried yet.

**Test.** `ExamplesTogetherIT.forgottenDropsStopCountingAfterTheirLifetime` is an expected failure.
