package dev.wildhearth.codec;

/** Encodes with {@code delegate} only if the {@link VersionGate} permits {@code requiredVersion}. */
record GatedCodec<T>(Codec<T> delegate, int requiredVersion, String feature) implements Codec<T> {
    @Override
    public void write(ByteWriter writer, T value) {
        VersionGate.requireVersion(requiredVersion, feature);
        delegate.write(writer, value);
    }

    @Override
    public T read(ByteReader reader) {
        return delegate.read(reader);
    }
}
