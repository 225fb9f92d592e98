/** Collects executed edits into batches, and submits those to the commit log after the partition check. */
package dev.wildhearth.worker.commit;
