package dev.wildhearth.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;

/**
 * Encodes a record's components in declaration order. Each direction is one composed method handle, which the JIT
 * compiler turns into straight-line code without boxing.
 */
record RecordCodec(Class<?> type, MethodHandle writeHandle, MethodHandle readHandle) implements Codec<Object> {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
    private static final Map<Class<?>, String> PRIMITIVE_METHOD_SUFFIXES =
            Map.of(int.class, "Int", long.class, "Long", boolean.class, "Boolean");

    /** Encodes the first {@code componentCount} components. Decoding gives the others their default values. */
    static RecordCodec create(Class<?> type, int componentCount) {
        try {
            var lookup = MethodHandles.privateLookupIn(type, LOOKUP);
            return new RecordCodec(
                    type, composeWriter(lookup, type, componentCount), composeReader(lookup, type, componentCount));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("record is not accessible: type=" + type, e);
        }
    }

    @Override
    public void write(ByteWriter writer, Object value) {
        try {
            writeHandle.invokeExact(writer, value);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("accessor failed: type=" + type, e);
        }
    }

    @Override
    public Object read(ByteReader reader) {
        try {
            return (Object) readHandle.invokeExact(reader);
        } catch (DecodingException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new DecodingException("invalid %s: %s".formatted(type.getSimpleName(), e.getMessage()), e);
        }
    }

    private static MethodHandle composeWriter(MethodHandles.Lookup lookup, Class<?> type, int componentCount)
            throws ReflectiveOperationException {
        MethodHandle writer = MethodHandles.empty(methodType(void.class, ByteWriter.class, type));
        for (RecordComponent component : Arrays.copyOf(type.getRecordComponents(), componentCount)) {
            var accessor = lookup.unreflect(component.getAccessor());
            writer = MethodHandles.foldArguments(
                    MethodHandles.filterArguments(findWriter(component), 1, accessor), writer);
        }
        return writer.asType(methodType(void.class, ByteWriter.class, Object.class));
    }

    private static MethodHandle composeReader(MethodHandles.Lookup lookup, Class<?> type, int componentCount)
            throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] parameterTypes =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        MethodHandle constructor = lookup.findConstructor(type, methodType(void.class, parameterTypes));
        MethodHandle reader = MethodHandles.dropArguments(constructor, components.length, ByteReader.class);
        // The outermost fold runs first, so folding from the last component reads them in order.
        for (int index = components.length - 1; index >= 0; index--) {
            reader = index < componentCount
                    ? MethodHandles.foldArguments(reader, index, findReader(components[index]))
                    : MethodHandles.insertArguments(
                            reader, index, ExtendedRecordCodec.getDefaultValue(components[index]));
        }
        return reader.asType(methodType(Object.class, ByteReader.class));
    }

    private static MethodHandle findWriter(RecordComponent component) throws ReflectiveOperationException {
        String suffix = PRIMITIVE_METHOD_SUFFIXES.get(component.getType());
        if (suffix != null) {
            return LOOKUP.findVirtual(ByteWriter.class, "write" + suffix, methodType(void.class, component.getType()));
        }
        return bindCodec(component, "write", methodType(void.class, ByteWriter.class, Object.class))
                .asType(methodType(void.class, ByteWriter.class, component.getType()));
    }

    private static MethodHandle findReader(RecordComponent component) throws ReflectiveOperationException {
        String suffix = PRIMITIVE_METHOD_SUFFIXES.get(component.getType());
        if (suffix != null) {
            return LOOKUP.findVirtual(ByteReader.class, "read" + suffix, methodType(component.getType()));
        }
        return bindCodec(component, "read", methodType(Object.class, ByteReader.class))
                .asType(methodType(component.getType(), ByteReader.class));
    }

    private static MethodHandle bindCodec(RecordComponent component, String methodName, MethodType signature)
            throws ReflectiveOperationException {
        return LOOKUP.findVirtual(Codec.class, methodName, signature)
                .bindTo(Codecs.deriveErased(component.getGenericType()));
    }
}
