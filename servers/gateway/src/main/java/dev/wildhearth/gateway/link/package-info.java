/** Pacing of one connection's output by the receipts of its client. */
package dev.wildhearth.gateway.link;
