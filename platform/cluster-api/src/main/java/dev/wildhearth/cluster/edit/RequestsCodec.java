package dev.wildhearth.cluster.edit;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.Preconditions;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Abbreviates an edit that follows one with the same actor and epoch. The decoded edits then share that actor. */
final class RequestsCodec implements Codec<EditProtocol.Requests> {
    private static final Codec<PlayerRequest> REQUEST_CODEC = Codecs.derive(PlayerRequest.class);
    private static final Codec<Preconditions> PRECONDITIONS_CODEC = Codecs.derive(Preconditions.class);
    private static final Codec<PlayerRequest.Pace> PACE_CODEC = Codecs.derive(PlayerRequest.Pace.class);

    @Override
    public void write(ByteWriter writer, EditProtocol.Requests message) {
        writer.writeInt(message.requests().size());
        PlayerRequest previous = null;
        for (PlayerRequest request : message.requests()) {
            if (request instanceof PlayerRequest.Edit edit
                    && previous instanceof PlayerRequest.Edit previousEdit
                    && edit.epoch() == previousEdit.epoch()
                    && edit.clientId() == previousEdit.clientId()
                    && edit.playerId() == previousEdit.playerId()
                    && edit.actor().equals(previousEdit.actor())) {
                writer.writeBoolean(true);
                writeAbbreviatedEdit(writer, edit);
            } else {
                writer.writeBoolean(false);
                REQUEST_CODEC.write(writer, request);
            }
            previous = request;
        }
    }

    @Override
    public EditProtocol.Requests read(ByteReader reader) {
        int requestCount = reader.readLength();
        var requests = new ArrayList<PlayerRequest>(requestCount);
        PlayerRequest request = null;
        while (requests.size() < requestCount) {
            request = reader.readBoolean() ? readAbbreviatedEdit(reader, request) : REQUEST_CODEC.read(reader);
            requests.add(request);
        }
        return new EditProtocol.Requests(requests);
    }

    private static void writeAbbreviatedEdit(ByteWriter writer, PlayerRequest.Edit edit) {
        writer.writeLong(edit.requestId());
        writer.writeLong(edit.sequenceNumber());
        writer.writeInt(edit.actionId());
        writer.writeBytes(edit.payload());
        PRECONDITIONS_CODEC.write(writer, edit.preconditions());
        writer.writeLong(edit.anchorChunk().value());
        writer.writeBoolean(edit.isRedirected());
        writer.writeBoolean(edit.wasUnanswered());
        writer.writeBoolean(edit.needsDeltas());
        PACE_CODEC.write(writer, edit.pace());
        writer.writeInt(edit.ageMillis());
    }

    private static PlayerRequest readAbbreviatedEdit(ByteReader reader, @Nullable PlayerRequest previous) {
        if (!(previous instanceof PlayerRequest.Edit previousEdit)) {
            throw new DecodingException("abbreviated edit follows no edit: offset=" + reader.getOffset());
        }
        return new PlayerRequest.Edit(
                reader.readLong(),
                previousEdit.actor(),
                previousEdit.epoch(),
                previousEdit.clientId(),
                reader.readLong(),
                reader.readInt(),
                reader.readBytes(),
                PRECONDITIONS_CODEC.read(reader),
                new ResourceId(reader.readLong()),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                PACE_CODEC.read(reader),
                reader.readInt());
    }
}
