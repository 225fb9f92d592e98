# Items were imported into blocks that are no containers

Found by an independent, model-run tester. A block entity at the position of a stone, or in a block that the mapping turned into stone, became a hidden container. An exported chest that was mapped to air did too (import-5).

**Cause.** Only air was checked, and only for foreign files. A plug-in can give a container to any block, and no definition says so.

**Fix.** A container needs a chest, a block that the operator names with `--container-block`, or the type that the block had in the exported world, which exports now record.
Comparing a block entity's `Id` with its block was considered. It finds wrong positions, but not a mapping to a block without a container.

**Cost.** An import that maps a foreign container to a plug-in's block needs the option.

**Tests.** `RoundTripTest.createsNoContainerInABlockThatTheMappingHasChanged`, `ForeignFileTest.fillsAnotherBlockThanAChestOnlyIfTheOperatorNamesIt` and `rejectsMalformedContents`.
