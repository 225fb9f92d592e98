/**
 * The worker, which runs game rules under leases; see docs/worker.md. Each subpackage uses only those before it:
 * {@code context}, {@code lease}, {@code routing}, {@code scheduling}, {@code commit}, and then {@code player} and
 * {@code machine}.
 */
package dev.wildhearth.worker;
