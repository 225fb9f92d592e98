/** Which worker should run an edit or hold a chunk, and the load statistics that the planner needs. */
package dev.wildhearth.worker.routing;
