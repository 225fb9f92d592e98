# operator-25: a node loads a native library only at its first use

**Found by** an independent, model-run tester.

**Cause.** The zstd library was loaded with the first section of terrain, long after the node had reported its start. A worker met the error while it preloaded its rules, took it for their fault, and started too.
RocksDB, TLS and the transport already load theirs at the start.

**Fix.** Stores, workers and gateways load it before they create their server, and exit with a message that names the library and the temporary directory. It costs nothing else.

**Test.** `NodeMainTest.refusesToStartWithoutCompressionLibrary`.
