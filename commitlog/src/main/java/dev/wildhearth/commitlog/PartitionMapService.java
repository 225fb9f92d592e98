package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.LogProtocols;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.runtime.Connection;
import java.util.List;
import java.util.Optional;

/** Pushes the partition map to workers, gateways and stores. */
final class PartitionMapService extends LeaderService<LogProtocols.NoRequest> {
    private PartitionMap publishedMap = new PartitionMap(List.of());

    PartitionMapService(Leadership leadership, LogStateMachine state) {
        super(leadership, state);
    }

    @Override
    void handleRequest(Connection<LeaderMessage> connection, LogProtocols.NoRequest request) {
        closeConnection(connection);
    }

    @Override
    Optional<LeaderMessage> getInitialMessage() {
        return Optional.of(new LeaderMessage.MapChanged(publishedMap));
    }

    void publishMap() {
        PartitionMap map = state.getPartitions().getMap();
        if (!map.equals(publishedMap)) {
            publishedMap = map;
            broadcastMessage(new LeaderMessage.MapChanged(map));
        }
    }
}
