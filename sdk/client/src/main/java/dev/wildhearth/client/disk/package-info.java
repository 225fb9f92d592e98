/** The chunk cache that uses real files and a thread of its own. */
package dev.wildhearth.client.disk;
