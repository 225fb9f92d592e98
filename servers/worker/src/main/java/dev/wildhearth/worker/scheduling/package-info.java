/** Gathers each edit's resources in lock order, and runs edits by priority within limits of memory and size. */
package dev.wildhearth.worker.scheduling;
