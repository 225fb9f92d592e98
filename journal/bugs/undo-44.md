See [undo-43](undo-43.md), which has the same cause.
