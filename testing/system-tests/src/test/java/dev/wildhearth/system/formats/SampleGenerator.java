package dev.wildhearth.system.formats;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Creates pseudo-random values of any encodable type. Later additions have their default values, and draw nothing. */
final class SampleGenerator {
    private static final int MAX_ATTEMPT_COUNT = 2000;

    private final TypeDescriber types;

    /** Its algorithm is part of its specification, so samples do not depend on the JDK. */
    private final Random random = new Random(1);

    SampleGenerator(TypeDescriber types) {
        this.types = types;
    }

    Object createSample(Type type) throws ReflectiveOperationException {
        return createValue(type, Object.class, false);
    }

    /** {@code typeArgument} is that of the enclosing generic type. */
    private Object createValue(Type type, Type typeArgument, boolean isDefault) throws ReflectiveOperationException {
        if (type instanceof TypeVariable<?>) {
            return createValue(typeArgument, Object.class, isDefault);
        }
        Type argument = type instanceof ParameterizedType generic ? generic.getActualTypeArguments()[0] : typeArgument;
        Class<?> rawType = TypeDescriber.getRawType(type);
        if (rawType.isEnum()) {
            return isDefault ? rawType.getEnumConstants()[0] : drawElement(types.listConstants(rawType));
        }
        if (rawType.isRecord()) {
            return createRecord(rawType, argument);
        }
        if (rawType.isSealed() && rawType.isInterface()) {
            return createRecord(drawElement(types.listVariants(rawType)), argument);
        }
        int size = isDefault ? 0 : random.nextInt(4);
        // The sizes give 0, a small value, a value of two bytes and one of four.
        int number = size == 0 ? 0 : random.nextInt(new int[] {4, 1 << 14, 1 << 28}[size - 1]);
        return switch (rawType.getSimpleName()) {
            case "int", "Integer" -> number;
            case "long", "Long" -> (long) number << (size == 3 ? 30 : 0);
            case "boolean" -> size > 1;
            case "String" -> size == 0 ? "" : "s" + number;
            case "byte[]" -> Arrays.copyOf(new byte[] {(byte) number, -1, 7}, size);
            case "long[]" -> Arrays.copyOf(new long[] {number, -1, 7}, size);
            case "Optional" -> size < 2 ? Optional.empty() : Optional.of(createValue(argument, typeArgument, false));
            case "List" -> createList(argument, typeArgument, size);
            default -> throw new IllegalArgumentException("no sample for type=" + type);
        };
    }

    /** The third element repeats the second, because a codec may abbreviate it. */
    private List<Object> createList(Type elementType, Type typeArgument, int size) throws ReflectiveOperationException {
        var elements = new ArrayList<Object>();
        while (elements.size() < size) {
            elements.add(elements.size() == 2 ? elements.getLast() : createValue(elementType, typeArgument, false));
        }
        return elements;
    }

    /** Draws again until the constructor accepts the components. */
    private Object createRecord(Class<?> type, Type typeArgument) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        int releasedCount = types.listComponents(type).size();
        Constructor<?> constructor = FormatRoots.makeAccessible(type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new)));
        for (int attemptCount = 1; ; attemptCount++) {
            var arguments = new Object[components.length];
            for (int index = 0; index < components.length; index++) {
                arguments[index] =
                        createValue(components[index].getGenericType(), typeArgument, index >= releasedCount);
            }
            try {
                return constructor.newInstance(arguments);
            } catch (InvocationTargetException e) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw new IllegalArgumentException("the constructor refuses every sample: type=" + type, e);
                }
            }
        }
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
