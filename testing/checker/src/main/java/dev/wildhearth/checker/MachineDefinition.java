package dev.wildhearth.checker;

import dev.wildhearth.checker.format.Location;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.protocol.Position;
import java.util.List;
import java.util.stream.Stream;

/** What a machine may do in one step. A producer is a chain of one container; a plug-in's machine has none. */
record MachineDefinition(int ruleId, List<Location> containers, boolean isRing, Item createdItem, int createdCount) {
    static final int CONVEYOR_RULE_ID = 100;
    static final int PRODUCER_RULE_ID = 101;

    static boolean isBuiltIn(int ruleId) {
        return ruleId == CONVEYOR_RULE_ID || ruleId == PRODUCER_RULE_ID;
    }

    /** Reads the stored configuration of the machine at {@code location}. */
    static MachineDefinition decodeConfiguration(Location location, int ruleId, byte[] configuration) {
        if (!isBuiltIn(ruleId)) {
            return new MachineDefinition(ruleId, List.of(), false, Item.ofType(0), 0);
        }
        var reader = new ByteReader(configuration);
        List<Location> containers = List.of(location);
        boolean isRing = false;
        if (ruleId == CONVEYOR_RULE_ID) {
            long _ = reader.readLong(); // The owner's id.
            containers = Stream.generate(() -> Position.newBuilder()
                            .setX(reader.readInt())
                            .setY(reader.readInt())
                            .setZ(reader.readInt())
                            .build())
                    .limit(reader.readLength())
                    .map(Location::ofBlock)
                    .toList();
            isRing = reader.readBoolean();
        }
        int createdType = reader.readInt();
        int createdCount = reader.readInt();
        return new MachineDefinition(
                ruleId, containers, isRing, new Item(createdType, reader.readLong()), createdCount);
    }
}
