package dev.wildhearth.codec;

import static dev.wildhearth.codec.CodecGenerator.READER;
import static dev.wildhearth.codec.CodecGenerator.STREAM_SLOT;
import static dev.wildhearth.codec.CodecGenerator.VALUE_SLOT;
import static dev.wildhearth.codec.CodecGenerator.WRITER;
import static dev.wildhearth.codec.CodecGenerator.describeClass;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.invoke.MethodType.methodType;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Generates the codec of a record, which encodes its components in declaration order. */
final class RecordCodec {
    /** The types that a writer and a reader have methods for. */
    private static final Map<Class<?>, String> METHOD_SUFFIXES = Map.of(
            int.class,
            "Int",
            long.class,
            "Long",
            boolean.class,
            "Boolean",
            String.class,
            "String",
            byte[].class,
            "Bytes");

    private final CodecGenerator generator = new CodecGenerator();
    private final Class<?> type;
    private final List<RecordComponent> components;
    private final List<MethodHandle> accessors = new ArrayList<>();
    private final MethodHandle constructor;

    /** The generated class cannot name a private type, so the handles take and return {@code Object}. */
    private RecordCodec(Class<?> type, int componentCount) throws ReflectiveOperationException {
        this.type = type;
        var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        RecordComponent[] allComponents = type.getRecordComponents();
        components = List.of(allComponents).subList(0, componentCount);
        for (RecordComponent component : components) {
            accessors.add(lookup.unreflect(component.getAccessor())
                    .asType(methodType(getStackType(component), Object.class)));
        }
        MethodHandle fullConstructor = lookup.findConstructor(
                type,
                methodType(
                        void.class,
                        Arrays.stream(allComponents)
                                .map(RecordComponent::getType)
                                .toArray(Class<?>[]::new)));
        Object[] defaultValues = Arrays.stream(allComponents, componentCount, allComponents.length)
                .map(ExtendedRecordCodec::getDefaultValue)
                .toArray();
        constructor = MethodHandles.insertArguments(fullConstructor, componentCount, defaultValues)
                .asType(methodType(
                        Object.class,
                        components.stream().map(RecordCodec::getStackType).toArray(Class<?>[]::new)));
    }

    /** Encodes the first {@code componentCount} components. Decoding gives the others their default values. */
    static Codec<Object> create(Class<?> type, int componentCount) {
        try {
            var codec = new RecordCodec(type, componentCount);
            return codec.generator.defineCodec(type, codec::generateWrite, codec::generateRead);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("record is not accessible: type=" + type, e);
        }
    }

    /** Generated code calls this, for example when the constructor refuses a component. */
    static DecodingException wrapFailure(Exception failure, String typeName) {
        return failure instanceof DecodingException decodingFailure
                ? decodingFailure
                : new DecodingException("invalid %s: %s".formatted(typeName, failure.getMessage()), failure);
    }

    private void generateWrite(CodeBuilder code) {
        for (int index = 0; index < components.size(); index++) {
            RecordComponent component = components.get(index);
            MethodHandle accessor = accessors.get(index);
            Runnable loadComponent = () -> generator.invokeHandle(code, accessor, () -> code.aload(VALUE_SLOT));
            String suffix = METHOD_SUFFIXES.get(component.getType());
            if (suffix == null) {
                generator.invokeWrite(code, Codecs.deriveErased(component.getGenericType()), loadComponent);
            } else {
                code.aload(STREAM_SLOT);
                loadComponent.run();
                code.invokevirtual(
                        WRITER, "write" + suffix, MethodTypeDesc.of(CD_void, describeClass(component.getType())));
            }
        }
        code.return_();
    }

    private void generateRead(CodeBuilder code) {
        Label start = code.newBoundLabel();
        generator.invokeHandle(
                code, constructor, () -> components.forEach(component -> readComponent(code, component)));
        code.areturn();
        Label handler = code.newBoundLabel();
        ClassDesc exception = describeClass(Exception.class);
        code.exceptionCatch(start, handler, handler, exception)
                .ldc(type.getSimpleName())
                .invokestatic(
                        describeClass(RecordCodec.class),
                        "wrapFailure",
                        MethodTypeDesc.of(describeClass(DecodingException.class), exception, CD_String))
                .athrow();
    }

    private void readComponent(CodeBuilder code, RecordComponent component) {
        String suffix = METHOD_SUFFIXES.get(component.getType());
        if (suffix == null) {
            generator.invokeRead(code, Codecs.deriveErased(component.getGenericType()));
        } else {
            code.aload(STREAM_SLOT)
                    .invokevirtual(READER, "read" + suffix, MethodTypeDesc.of(describeClass(component.getType())));
        }
    }

    private static Class<?> getStackType(RecordComponent component) {
        return METHOD_SUFFIXES.containsKey(component.getType()) ? component.getType() : Object.class;
    }
}
