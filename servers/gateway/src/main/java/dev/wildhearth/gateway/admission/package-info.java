/** Decides when a verified login may start. See docs/login-queue.md. */
package dev.wildhearth.gateway.admission;
