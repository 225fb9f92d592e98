# rule-10: A rule could create a record with a reserved name

Found by an independent, model-run tester, who left no script. `createRecord("wildhearth/limits")` was saved.

**Cause.** Only the documentation reserved the prefix.

**Fix.** `createRecord` rejects it. Records that already have such a name can still be read, changed and removed.

**Cost.** A plug-in that creates such records must rename them.

**Test.** `ExtensionRulesTest.rejectsRecordWithReservedName`.
