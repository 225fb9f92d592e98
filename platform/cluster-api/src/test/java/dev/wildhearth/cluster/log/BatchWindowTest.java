package dev.wildhearth.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.CommitRequest.SubmitBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchWindowTest {
    private final List<SubmitBatch> batches =
            Stream.generate(() -> new SubmitBatch(new byte[100_000])).limit(8).toList();
    private final List<SubmitBatch> sentBatches = new ArrayList<>();
    private final List<Integer> permitRequests = new ArrayList<>();
    private final BatchWindow window = new BatchWindow(sentBatches::add, permitRequests::add);

    @BeforeEach
    void sendBatches() {
        batches.forEach(window::addBatch);
        assertThat(sentBatches).isEqualTo(batches);
        sentBatches.clear();
    }

    @Test
    void delaysLargeBatchAndItsSuccessorsUntilPermit() {
        List<SubmitBatch> laterBatches = List.of(new SubmitBatch(new byte[3 << 20]), new SubmitBatch(new byte[1]));
        laterBatches.forEach(window::addBatch);
        assertThat(sentBatches).isEmpty();
        assertThat(permitRequests).containsExactly(3 << 20);

        assertThat(window.usePermit()).isTrue();

        assertThat(sentBatches).isEqualTo(laterBatches);
    }

    @Test
    void dropsAcceptedBatchThatWaitsForSecondPermit() {
        window.clear();
        window.addBatch(new SubmitBatch(new byte[3 << 20]));
        assertThat(window.usePermit()).isTrue();
        window.resendBatches();

        window.removeAcceptedBatch();

        assertThat(window.size()).isZero();
        assertThat(window.usePermit()).isFalse();
    }

    @Test
    void resendsAllUnansweredBatchesAfterFailover() {
        window.removeAcceptedBatch();

        window.resendBatches();

        assertThat(sentBatches).isEqualTo(batches.subList(1, 8));
    }

    @Test
    void resendsHalfAfterOverloadAndTheRestAsBatchesAreAccepted() {
        window.shrinkWindow();
        window.resendBatches();
        assertThat(sentBatches).isEqualTo(batches.subList(0, 4));

        IntStream.range(0, 4).forEach(_ -> window.removeAcceptedBatch());

        assertThat(sentBatches).isEqualTo(batches);
        assertThat(window.size()).isEqualTo(4);
    }
}
