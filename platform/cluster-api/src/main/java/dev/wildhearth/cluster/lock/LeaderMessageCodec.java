package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;

/** Encodes the generic {@link LeaderMessage}, for which no codec can be derived. */
record LeaderMessageCodec<R>(Codec<R> responseCodec) implements Codec<LeaderMessage<R>> {

    private static final int HEARTBEAT_TAG = 0;
    private static final int TERM_STARTED_TAG = 1;
    private static final int PAYLOAD_TAG = 2;
    private static final int TERM_ENDED_TAG = 3;

    @Override
    public void write(ByteWriter writer, LeaderMessage<R> message) {
        switch (message) {
            case LeaderMessage.Heartbeat<R> _ -> writer.writeInt(HEARTBEAT_TAG);
            case LeaderMessage.TermStarted<R> started -> {
                writer.writeInt(TERM_STARTED_TAG);
                writer.writeLong(started.epoch());
            }
            case LeaderMessage.TermEnded<R> _ -> writer.writeInt(TERM_ENDED_TAG);
            case LeaderMessage.Payload<R> payload -> {
                writer.writeInt(PAYLOAD_TAG);
                responseCodec.write(writer, payload.response());
            }
        }
    }

    @Override
    public LeaderMessage<R> read(ByteReader reader) {
        return switch (reader.readIndex(TERM_ENDED_TAG + 1)) {
            case HEARTBEAT_TAG -> new LeaderMessage.Heartbeat<>();
            case TERM_STARTED_TAG -> new LeaderMessage.TermStarted<>(reader.readLong());
            case TERM_ENDED_TAG -> new LeaderMessage.TermEnded<>();
            default -> new LeaderMessage.Payload<>(responseCodec.read(reader));
        };
    }
}
