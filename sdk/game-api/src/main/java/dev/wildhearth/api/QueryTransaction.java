package dev.wildhearth.api;

/** The committed world at one log position, as a player's query reads it. Any change or message rejects the query. */
public interface QueryTransaction extends Transaction, Authorization {
    /** Sets the answer, of up to 32 KiB. */
    void setReply(byte[] payload);
}
