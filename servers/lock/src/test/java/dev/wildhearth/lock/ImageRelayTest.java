package dev.wildhearth.lock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.lock.CarriedImage;
import dev.wildhearth.cluster.lock.LeaseProtocol;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.util.List;
import org.junit.jupiter.api.Test;

class ImageRelayTest {
    private static final ResourceId RECORD_ID = ResourceId.ofPlayer(1);
    private static final long GRANTED_TOKEN = 10_000;

    private final ImageRelay relay = new ImageRelay();

    @Test
    void attachesImageOnlyToGrantThatFollowsItsRelease() {
        CarriedImage image = addImage(1);
        addImage(2);

        relay.onLeaseTransferred(1, GRANTED_TOKEN);

        assertThat(listHandovers()).containsExactly(new LeaseProtocol.Handover(1, image));
    }

    @Test
    void keepsNoImageAfterItsReleaseHasApplied() {
        addImage(1);
        relay.onLeaseTransferred(1, GRANTED_TOKEN);

        relay.onRequestsApplied(new LeaseProtocol.RequestBatch(1, 0, new long[] {RECORD_ID.value()}, new long[] {1}));

        relay.onLeaseTransferred(1, GRANTED_TOKEN);
        assertThat(listHandovers()).isEmpty();
    }

    @Test
    void dropsOldestImagesBeyondSizeLimit() {
        long lastToken = ImageRelay.MAX_BYTES / CarriedImage.MAX_BYTES + 1;
        for (long token = 1; token <= lastToken; token++) {
            addImage(token);
        }

        relay.onLeaseTransferred(1, GRANTED_TOKEN);
        assertThat(listHandovers()).isEmpty();
        relay.onLeaseTransferred(lastToken, GRANTED_TOKEN);
        assertThat(listHandovers()).hasSize(1);
    }

    private CarriedImage addImage(long token) {
        var image = new CarriedImage(
                new FencingToken(token),
                new ResourceImage(RECORD_ID, new byte[CarriedImage.MAX_BYTES], new byte[0], new byte[0]));
        relay.addImage(image);
        return image;
    }

    /** Relays another grant, the grant of {@link #GRANTED_TOKEN}, and its revocation. */
    private List<LeaseProtocol.Handover> listHandovers() {
        var events = new LeaseProtocol.EventBatch(
                new SessionId(1),
                1,
                new byte[] {LeaseProtocol.GRANTED, LeaseProtocol.GRANTED, LeaseProtocol.REVOCATION_REQUESTED},
                new long[] {ResourceId.ofPlayer(2).value(), RECORD_ID.value(), RECORD_ID.value()},
                new long[] {GRANTED_TOKEN - 1, GRANTED_TOKEN, GRANTED_TOKEN});
        return relay.attachImages(events) instanceof LeaseProtocol.EventsWithImages message
                ? message.handovers()
                : List.of();
    }
}
