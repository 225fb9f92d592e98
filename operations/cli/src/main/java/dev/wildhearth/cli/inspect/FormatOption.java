package dev.wildhearth.cli.inspect;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import picocli.CommandLine.Option;

/** The {@code --json} option. */
public final class FormatOption {
    @Option(names = "--json", description = "Prints JSON.")
    public boolean printsJson;

    /** Returns the record {@code report} as JSON or YAML. */
    public String formatReport(Record report) throws IOException {
        ObjectMapper mapper = printsJson
                ? new ObjectMapper()
                : YAMLMapper.builder()
                        .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
                        .enable(YAMLGenerator.Feature.MINIMIZE_QUOTES)
                        .build();
        return mapper.setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writerWithDefaultPrettyPrinter()
                .writeValueAsString(report)
                .strip();
    }
}
