A withdrawal between the console's preview and its confirmation. See [undo-46](undo-46.md), which has the same cause.
