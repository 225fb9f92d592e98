# client-67: a stranger's chat fills a slow link

See [client-59](client-59.md).
