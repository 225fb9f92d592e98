/** Starts the steps of the machines in the areas that this worker owns. */
package dev.wildhearth.worker.machine;
