# access-18: Whoever could write to a backup could alter the restored world

Found by an independent, model-run tester, from the manual.

**Symptom.** With `--authority`, a restore used rewritten change files, and so their edits and their choice of plug-ins. `backup load` checked no signature at all.
Reading the code showed three more ways. An id in a continuous backup's `erasures.json` erased that player. A full backup signed any partition file that it found in its output.
And deleting a change file without edits hid a deployment from `--time`.

**Cause.** Signatures covered only code and the list of a full backup.

**Fix.** Change files, the erasures and the progress of a full backup are signed, and a restore passes its authorities on to `backup load`. See the [design](../design/signed-changes.md).
A second model-run tester found three gaps in that fix: a header that ended before its file's name, an unsigned list after a full backup of 0.5.0, and an earlier signed list. The design describes each.

**Cost.** One signature for each change file and each partition of a full backup, and one verification for each change file of a restore. A change file grows by two entries.
A full backup that 0.5.0 has interrupted starts again. If `backup follow` returns to 0.5.0, its files need `--accept-unsigned`.
After the authority is replaced, moments before the next full backup need both certificates.

**Limits.** Deleting the newest files makes the backup end earlier, as a stopped `backup follow` would. Files of 0.5.0 and earlier stay unsigned, with a warning.
Without `--authority` nothing anchors the signatures, and the restore says so.

**Test.** `AlteredSeriesTest` applies random alterations, and requires the original result or a refusal for each position and time.
