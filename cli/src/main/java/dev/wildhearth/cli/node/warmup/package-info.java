/**
 * Gets a worker's or a gateway's code compiled before it joins the cluster. The process first runs its role in a scratch
 * cluster, whose other nodes and players are in a child process. So the compiler sees the same classes and calls as in
 * production, and none of the other roles'. See journal/warm-up.md.
 */
package dev.wildhearth.cli.node.warmup;
