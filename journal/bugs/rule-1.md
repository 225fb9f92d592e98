# rule-1: A rejected block update took a later notification with it

Found by the independent, model-run tester `rules`. In a healthy cluster, 7 of 960 lamps stayed dark although their
levers were on.

**Cause.** After a rejection, the step gave up its pins and removed the update in a second execution. An edit in between
found the update pending, and so recorded no notification.

**Fix.** The removal directly follows the rejected run, and its commit guards all that the rule has read.

**Cost.** None.

**Test.** `RejectedBlockUpdateTest`. Two earlier forms passed without the fix: their notifying edit needed both chunks,
and so could not run in between.
