/** Read-only queries of committed state. */
package dev.wildhearth.worker.query;
