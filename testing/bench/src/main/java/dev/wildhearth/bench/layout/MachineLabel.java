package dev.wildhearth.bench.layout;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The label under which workers export a machine's steps.
 *
 * @param chunkCount 0 unless the scenario has a limit per chunk count, since each label is a time series on every worker
 */
public record MachineLabel(int setIndex, int chunkCount) {
    private static final Pattern FORMAT = Pattern.compile("set(\\d{1,6})_chunks(\\d{1,6})");

    public static Optional<MachineLabel> parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        return matcher.matches()
                ? Optional.of(new MachineLabel(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2))))
                : Optional.empty();
    }

    @Override
    public String toString() {
        return "set" + setIndex + "_chunks" + chunkCount;
    }
}
