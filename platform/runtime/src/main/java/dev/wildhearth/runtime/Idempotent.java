package dev.wildhearth.runtime;

/** Marks a message that its sender may resend. The simulator delivers such messages twice at random. */
public interface Idempotent {}
