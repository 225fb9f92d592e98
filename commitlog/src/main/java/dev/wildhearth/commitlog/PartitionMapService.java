package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.LogProtocols;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.runtime.Connection;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pushes the partition map to workers, gateways and stores. */
final class PartitionMapService extends LeaderService<LogProtocols.NoRequest> {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionMapService.class);

    private LeaderMessage.MapChanged publishedMap =
            new LeaderMessage.MapChanged(new PartitionMap(List.of()), List.of());

    PartitionMapService(Leadership leadership, LogStateMachine state) {
        super(leadership, state);
    }

    @Override
    void handleRequest(Connection<LeaderMessage> connection, LogProtocols.NoRequest request) {
        closeConnection(connection);
    }

    @Override
    Optional<LeaderMessage> getInitialMessage() {
        return Optional.of(publishedMap);
    }

    void publishMap() {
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
