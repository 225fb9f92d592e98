# client-63: a stranger's trade offers fill a slow link

See [client-59](client-59.md).
