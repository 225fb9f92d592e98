# rule-26: A worker could not replace itself after an upgrade of the JDK

**Cause.** When a rule blocked the event loop, the worker built a second `ProcessImage`, which read `/proc/self/exe` again. After a package upgrade, that path ends in ` (deleted)`, and `execv` fails.

**Fix.** The second image takes the path of the first, which is built at start-up.

**Test.** `ProcessImageTest` replaces a copy of the launcher between the two images.
