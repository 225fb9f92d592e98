/** Keeps chunks across sessions, so that a gateway only confirms those that are unchanged. */
package dev.wildhearth.client.cache;
