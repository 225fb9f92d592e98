# `--at` refused the position that the report prints

Found by an independent, model-run tester. Reports print `(128,0,128)`. Every option with coordinates now accepts parentheses and spaces.

**Test.** `ImportExportIT` passes `--at` in that form.
