package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.bot.BotDriver;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Creates the instances of a scenario's {@code plugin.bot_class}. Thread-safe. */
public interface DriverFactory {
    /** For a scenario without that class. */
    DriverFactory NONE = () -> (_, _) -> Optional.empty();

    BotDriver createDriver();

    /** Throws {@link ConfigurationException} unless a driver can be created from {@code pluginJars}. */
    static DriverFactory loadClass(Scenario scenario, List<Path> pluginJars) {
        for (Path jar : pluginJars) {
            if (!Files.isRegularFile(jar)) {
                throw new ConfigurationException("the plug-in's jar does not exist: file=" + jar);
            }
        }
        if (scenario.plugin().driverClass().isEmpty()) {
            return NONE;
        }
        String className = scenario.plugin().driverClass().get();
        try {
            var urls = new ArrayList<URL>();
            for (Path jar : pluginJars) {
                urls.add(jar.toUri().toURL());
            }
            Constructor<? extends BotDriver> constructor = new URLClassLoader(
                            urls.toArray(URL[]::new), BotDriver.class.getClassLoader())
                    .loadClass(className)
                    .asSubclass(BotDriver.class)
                    .getConstructor();
            var _ = createInstance(constructor);
            return () -> createInstance(constructor);
        } catch (IOException | ReflectiveOperationException | ClassCastException | LinkageError e) {
            throw new ConfigurationException(
                    "plugin.bot_class must be a public BotDriver in a jar of --plugin: class=%s jars=%s cause=%s"
                            .formatted(className, pluginJars, e),
                    e);
        }
    }

    private static BotDriver createInstance(Constructor<? extends BotDriver> constructor) {
        try {
            return constructor.newInstance();
        } catch (ReflectiveOperationException e) {
            throw new ConfigurationException(
                    "cannot create plugin.bot_class: class=%s cause=%s"
                            .formatted(constructor.getName(), e.getCause() == null ? e : e.getCause()),
                    e);
        }
    }
}
