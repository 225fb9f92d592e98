# backup-38: `verify` and `restore` crashed on a source directory that the locale cannot name

Found by an independent, model-run tester.

**Symptom.** Without `LANG`, a backup of `/srv/wörld` failed with `InvalidPathException`.

**Cause.** `Path.of` encodes the text of `erasure-source.txt` by the locale.

**Fix.** If that fails, the path is built from a `file:` URI of its UTF-8 bytes. Treating the directory as gone would have skipped its erasures although it exists.

**Cost.** None.

**Test.** `RestoredErasuresTest.findsSourceDirectoryWhoseNameTheLocaleLacks`.
