/** A session's leases, and the fenced copies of their resources. */
package dev.wildhearth.worker.lease;
