# An exported chest that was mapped to air became an invisible container

See [import-9](import-9.md).
