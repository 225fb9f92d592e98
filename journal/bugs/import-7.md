# A very full chunk cannot be imported over itself

**Open.** Found by an independent, model-run tester. With 69,120 stacks, removing the old contents and creating the new ones each fit an edit, but not together. The preview checks only the creation. No fix was tried yet.

**Test.** `RoundTripTest.importsAFullChunkOverItself` is an expected failure.
