/** The settings, metrics and clients that all parts of a worker share. */
package dev.wildhearth.worker.context;
