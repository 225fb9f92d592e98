package dev.wildhearth.cluster.lock;

/** Identifies a batch in the commit log. A session's streams, and a stream's batches, are numbered from 1. */
public record BatchId(SessionId sessionId, long streamNumber, long sequenceNumber) {}
