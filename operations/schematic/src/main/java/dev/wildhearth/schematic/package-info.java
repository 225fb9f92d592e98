/**
 * Import and export of areas as Sponge schematics. An import goes from {@link dev.wildhearth.schematic.Schematic} through
 * {@link dev.wildhearth.schematic.ImportPlan} to {@link dev.wildhearth.schematic.ChunkSender}, and an export from {@link
 * dev.wildhearth.schematic.AreaReader} to {@link dev.wildhearth.schematic.SchematicWriter}.
 */
package dev.wildhearth.schematic;
