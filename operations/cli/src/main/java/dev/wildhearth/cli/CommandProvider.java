package dev.wildhearth.cli;

import java.util.List;

/** A service that adds commands to {@code wildhearth}. The server archive has no provider. */
public interface CommandProvider {
    /** Returns picocli command classes, in the order of the help text. */
    List<Class<?>> listCommands();
}
