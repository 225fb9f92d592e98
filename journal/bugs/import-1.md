# An import deleted land claims, and an export copied them

Found by an independent, model-run tester. A default export and import removed the claims of its chunks, or gave a chunk to the owner of the exported one. The owner's count stayed at 16, so that player could never claim again.
An import over the world's first block also removed the auction's settlement machine, and a furnace from a foreign file threw at each update.

**Cause.** Clients receive no custom data of chunks, so the example stores a claim as block data of the chunk's first block. Imports and exports treated it like a sign's text.

| Option | Result |
|---|---|
| Move the claim to the chunk's custom data | Stored claims would be lost by an import that precedes their migration, and studios' copies of the example would stay broken. |
| Let a plug-in declare keys that belong to the chunk | It needs a new API and protocol, and a deployment before the next import. |
| **The first block's data belongs to the chunk** | Chosen. It works with deployed jars, stored worlds and existing files, without a cluster version. |

**Fix.** `ChunkAttachments` names what stays: the first block's data, and plug-ins' machines in the bottom layer. A player who is at the limit of claims no longer pays for indexed ones that are gone.
The furnace completes itself at its first update.
A second tester found that claiming a lost chunk again counted it twice, and that a deposit did not start an imported furnace. Both are fixed.

**Cost.** Data that really belongs to the block at that position is not copied; in generated worlds it is bedrock. A worker of 0.5.0 still removes claims, so import only once all workers are upgraded.

**Tests.** `RoundTripTest.leavesChunkDataAndGameMachinesInTheirChunks`, `ForeignFileTest.importsAnExportOfRelease050WithoutItsChunkData`, `ClaimsPluginTest.stopsCountingClaimsThatAnImportHasRemoved`
and `FurnacePluginTest.completesAnImportedFurnaceAtItsFirstUpdate`.
