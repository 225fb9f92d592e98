# Where the time goes

## Questions for separate machines

1. Does the brief's deployment (4 gateways, 60 workers, 12,000 players) hold a worst p99 of 50 ms, or 1.6 times that of a relay with the same hops?
   One machine has no network round trip and no packet limit. This needs 40 machines.
2. Is every saved edit kept when one zone, and then all, lose power under load, and are edits normal within 20 s of the restart?
   On one machine, RocksDB's unsynced writes stay in the page cache. This uses the same 40 machines.
