A collection from an auction's mailbox. See [undo-43](undo-43.md), which has the same cause.
