/**
 * Reverts edits of a running world. {@code Undo} is the entry point: {@code EditFinder} reads the selected edits from
 * the audit trail, {@code LaterChanges} and {@code ItemTracer} find out what has happened to their results, and {@code
 * StepSequence} sends them, newest first, to workers or to a {@code PreviewWorld}. The engine's {@code UndoRule} decides
 * what is reverted, on the current state, so a plan that is out of date duplicates nothing.
 */
package dev.wildhearth.undo;
