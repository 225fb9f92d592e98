package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.LogHistory;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.runtime.Connection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pushes the partition map to workers, gateways and stores, and the position that each returns to later leaders. */
final class PartitionMapService extends LeaderService<QualifiedPosition> {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionMapService.class);

    private LeaderMessage.MapChanged publishedMap =
            new LeaderMessage.MapChanged(new PartitionMap(List.of()), List.of());
    private LogHistory publishedHistory = LogHistory.UNKNOWN;

    private final StorePositionGuard positionGuard;
    private long publishedPosition;

    PartitionMapService(Leadership leadership, LogStateMachine state, StorePositionGuard positionGuard) {
        super(leadership, state);
        this.positionGuard = positionGuard;
    }

    @Override
    void handleRequest(Connection<LeaderMessage> connection, QualifiedPosition witness) {
        positionGuard.checkClient(connection.getPeer(), witness);
    }

    @Override
    List<LeaderMessage> listInitialMessages() {
        return List.of(new LeaderMessage.LogHistoryChanged(publishedHistory), publishedMap);
    }

    void publishPosition() {
        if (publishedPosition != state.getPartitions().getPosition()) {
            publishedPosition = state.getPartitions().getPosition();
            broadcastMessage(
                    new LeaderMessage.LeaderPosition(state.getIncarnations().createWitness(publishedPosition)));
        }
    }

    void publishMap() {
        LogHistory history = state.getIncarnations().createHistory();
        if (!history.equals(publishedHistory)) {
            publishedHistory = history;
            broadcastMessage(new LeaderMessage.LogHistoryChanged(history));
        }
        var map = new LeaderMessage.MapChanged(
                state.getPartitions().getMap(), state.getHistories().listHistories());
        if (!map.equals(publishedMap)) {
            map.histories().stream()
                    .filter(entry -> !publishedMap.histories().contains(entry))
                    .flatMap(entry -> entry.history().describeStop(entry.partition()).stream())
                    .forEach(stop -> LOGGER.error("{}; run `wildhearth world branches`", stop));
            publishedMap = map;
            broadcastMessage(map);
        }
    }
}
