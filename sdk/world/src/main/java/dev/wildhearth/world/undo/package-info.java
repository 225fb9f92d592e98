/** What an undo command sends to a worker, and what the worker stores about it in the journal. */
package dev.wildhearth.world.undo;
