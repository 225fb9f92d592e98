# A repeated import doubled its items under another locale

Found by an independent, model-run tester. `--label château` gave one import id in a UTF-8 shell and another under cron, so the repetition refilled an emptied chest.

**Cause.** The JVM decodes arguments by the locale, and the id is a hash of the decoded label.

**Fix.** The launcher selects a UTF-8 locale unless it has one, a label with undecodable bytes is refused, and the id uses the composed form. That alone would have doubled, after the upgrade, each import
that 0.5.0 had made under another reading of its label. So `ImportIds` first looks for receipts under the other readings, and continues such an import.

**Cost.** An import with a label that is not ASCII reads its area first. If 0.5.0 imported the file there without a locale, another such label of the same length counts as the same import, and the command says so.

**Test.** `ForeignFileTest.recognizesAnImportUnderEveryReadingOfItsLabel`.
