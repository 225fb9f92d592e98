# An empty cell of a mapping took the next column as its target

Found by an independent, model-run tester. With the header `source,target,count`, the unfinished row `minecraft:stick,,15` turned sticks into type 15, diamond ore, and the import succeeded.

**Cause.** One regular expression read all forms of the file, and merged adjacent separators. It also read `"12,000"` as 12, and the one cell `stone bricks` as two names.

**Fix.** After a header with further columns, Jackson's CSV parser reads the rows, and each name must be the whole cell of its column. A row with more cells than the header is refused.
Without such a header, a line is refused if its two words can be other cells than a source and a target.

A second tester broke the first version with a further column named `source`, and with two ditto marks that quoted the rows between them.
The first column of each name now counts, and a quoted cell may not continue over a line with the separator.

**Cost.** A note with the separator now needs quotes.

**Test.** `MappingTableTest` writes 2,000 random tables as spreadsheets do, and requires exactly their names or a refusal.
