package dev.wildhearth.runtime.config;

import java.util.regex.Pattern;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.representer.Representer;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * Creates parsers for files that people write. YAML 1.1 reads {@code 010} as 8, {@code 1:30} as 90 and
 * {@code 2027-01-31} as a time. Here they stay strings, so a numeric field refuses them and a name keeps its spelling.
 */
public final class YamlParsers {
    private static final String DECIMAL = "(?:0|[1-9][0-9_]*)";
    private static final Pattern INTEGER = Pattern.compile("^[-+]?(?:" + DECIMAL + "|0x[0-9a-fA-F][0-9a-fA-F_]*)$");
    private static final Pattern FLOAT =
            Pattern.compile("^[-+]?(?:" + DECIMAL + "(?:\\.[0-9_]*)?|\\.[0-9][0-9_]*)(?:[eE][-+]?[0-9]+)?$");

    private YamlParsers() {}

    /** Returns a parser that also refuses duplicate keys. It is not thread-safe. */
    public static Yaml createParser() {
        return createParser(new LoaderOptions());
    }

    /** Like {@link #createParser()}, with the limits of {@code options}. */
    public static Yaml createParser(LoaderOptions options) {
        options.setAllowDuplicateKeys(false);
        var dumperOptions = new DumperOptions();
        return new Yaml(
                new SafeConstructor(options),
                new Representer(dumperOptions),
                dumperOptions,
                options,
                new UnambiguousResolver());
    }

    private static final class UnambiguousResolver extends Resolver {
        @Override
        protected void addImplicitResolvers() {
            addImplicitResolver(Tag.BOOL, BOOL, "yYnNtTfFoO");
            addImplicitResolver(Tag.INT, INTEGER, "-+0123456789");
            addImplicitResolver(Tag.FLOAT, YamlParsers.FLOAT, "-+0123456789.");
            addImplicitResolver(Tag.MERGE, MERGE, "<");
            addImplicitResolver(Tag.NULL, NULL, "~nN\0");
            addImplicitResolver(Tag.NULL, EMPTY, null);
        }
    }
}
