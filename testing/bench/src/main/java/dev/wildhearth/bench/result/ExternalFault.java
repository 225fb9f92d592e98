package dev.wildhearth.bench.result;

import com.fasterxml.jackson.databind.DeserializationFeature;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A fault that another tool injected: one line of a JSON Lines file. */
public record ExternalFault(String type, List<String> nodes, double startUnixS, double endUnixS) {
    public static List<FaultEvent> readEvents(Path file, long runStartUnixMillis) throws IOException {
        double runStartSeconds = runStartUnixMillis / 1e3;
        var reader = Json.MAPPER
                .readerFor(ExternalFault.class)
                .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);
        try (var faults = reader.<ExternalFault>readValues(file.toFile())) {
            return faults.readAll().stream()
                    .map(fault -> new FaultEvent(
                            fault.type,
                            fault.nodes,
                            fault.startUnixS - runStartSeconds,
                            fault.endUnixS - runStartSeconds,
                            null))
                    .toList();
        }
    }
}
