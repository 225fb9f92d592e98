# client-32: Three wrong answers of the console

Found by the independent, model-run tester `paths`, through the console's HTTP interface.

| Symptom | Cause | Fix |
|---|---|---|
| A working furnace appeared as a changed block every 200 ms | A write of public block data sets the block to its own type | The history compares old values |
| An offline player was shown where a teleport began | The pending teleport was ignored | Its destination is shown |
| A kicked player who never logged in was "offline" | A kick creates a record | The console uses `hasLoggedIn` |

**Test.** `RecordSummaryTest`. Its three cases failed before the fix.
