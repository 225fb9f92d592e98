/** Players' requests, from their admission to the reply. */
package dev.wildhearth.worker.player;
