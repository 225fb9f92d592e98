# store-16: A malformed audit block stopped the store that served it

Found by the model-run tester `membership`.

**Symptom.** A store exited with `database read failed` when a peer caught up from it.

**Cause.** The decoding exception reached `Storage`, which treats it as fatal.

**Fix.** A reader treats a malformed block as a gap, and any other decoding failure makes the trail broken for that peer. The
scrub decodes audit blocks, and fetches malformed ones from a peer.

**Cost.** The scrub decodes what it reads.

**Tests.** `CatchUpTest.undecodableBlockStopsNoPeer`, `scrubFetchesUndecodableBlocksFromPeer`.
