package dev.wildhearth.schematic;

/** An expected failure of an import or export, whose message is for the operator. */
public final class SchematicException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SchematicException(String message) {
        super(message);
    }

    public SchematicException(String message, Throwable cause) {
        super(message, cause);
    }
}
