package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetriedEditsTest {
    private static final Actor FIRST_ACTOR = new Actor(1, new BlockPosition(1, 1, 1), List.of());
    private static final Actor MOVED_ACTOR = new Actor(1, new BlockPosition(9, 1, 1), List.of());

    private final RetriedEdits retriedEdits = new RetriedEdits();

    @Test
    void recognizesResendWithoutRetainingPayload() {
        WeakReference<ByteString> payload = recordArrival();

        System.gc();

        assertThat(payload.refersTo(null)).isTrue();
        assertThat(retriedEdits.takeActor(createEdit(), MOVED_ACTOR, 0)).isEqualTo(FIRST_ACTOR);
    }

    private WeakReference<ByteString> recordArrival() {
        Edit edit = createEdit();
        retriedEdits.recordArrival(edit, FIRST_ACTOR, 0);
        return new WeakReference<>(edit.getPayload());
    }

    private static Edit createEdit() {
        return Edit.newBuilder()
                .setSequenceNumber(2)
                .setPayload(ByteString.copyFrom(new byte[8192]))
                .build();
    }
}
