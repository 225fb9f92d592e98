# Resources, transactions and encodings

**Terrain is immutable, and block changes lie on top.** Recompressing a 50 KB chunk for each edit, or for each viewer,
was ruled out by arithmetic: decoding one takes about 350 µs, and the standard load has 17,000 block edits and as many
snapshots per second. Stores, gateways and clients therefore share one encoding, and a store merges the changes into it
after 512 of them. The cost is that copies compact independently, so state and terrain must come from the same copy.

**Sections are compressed separately.** A block edit decodes 4 KB instead of 50 KB. With 430 ore veins a chunk compressed
to 4.8 KB, below the 5-6 KB of played worlds; 505 veins bring it inside. Generation takes about 270 µs.

**Rules write to the cache under an undo log.** A write buffer would have made every read check two places. With an undo
log, the inverse of each slot change also gives the item ledger its "before" value, so conservation needs no scan.

**A trade offer reserves nothing.** Holding items in the offer would need a way to return them after every kind of
abandonment. The offer is consent only, stored in the recipient's record so that it survives reconnects. The cost appeared
later: offering moves the recipient's lease, which doubles the handovers of a far trade.

**Messages between nodes are records with a derived codec.** Protobuf would have needed a conversion layer to give the
servers sealed interfaces and domain types. The codec has no field tags, so a changed record needs a new protocol or
file version. The two were not timed against each other. The player protocol, which other languages read, is Protobuf.
