# An undo duplicated value

Found by the independent, model-run tester `duplication`. Four gold blocks were merged and the result mined. After the undo of the
merge there were 7 gold. A withdrawn balance in block data returned without its items.

**Cause.** Any block change, and any removal of block data, counted as divisible.

**Fix.** Only an edit that moves items and turns blocks into air is divisible. Within one, a block with data stays removed if the items
that it may account for cannot return.

**Cost.** One changed location now blocks the whole reversal of an edit that set blocks.

**Test.** `UndoLocationsTest.restoresNoInputOfAConversionWhoseOutputWasMined` and `restoresNoBalanceWhoseItemsAreMissing`.
