package dev.wildhearth.system.formats;

import dev.wildhearth.chunkstore.storage.CheckedRowCodec;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** Finds the protocols and codecs in static fields, and the protocols that static methods create for a replica group. */
final class FormatRoots {
    /**
     * A type whose encoding leaves a process.
     *
     * @param protocol its protocol's version and client roles, or "" for a codec in a field
     */
    record Root(
            String name,
            String protocol,
            Type type,
            Function<Object, byte[]> encoder,
            Function<byte[], Object> decoder) {}

    private final List<Root> roots = new ArrayList<>();

    private FormatRoots() {}

    static List<Root> findRoots(Collection<Class<?>> classes) throws ReflectiveOperationException {
        var finder = new FormatRoots();
        for (Class<?> owner : classes) {
            for (Field field : owner.getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())
                        && List.of(Protocol.class, Codec.class, CheckedRowCodec.class)
                                .contains(field.getType())) {
                    finder.addRoots(
                            TypeDescriber.formatName(owner) + "." + field.getName(),
                            field.getGenericType(),
                            makeAccessible(field).get(null));
                }
            }
            for (Method method : owner.getDeclaredMethods()) {
                if (isProtocolFactory(method)) {
                    finder.addRoots(
                            "",
                            method.getGenericReturnType(),
                            makeAccessible(method).invoke(null, Role.LOCK));
                }
            }
        }
        return finder.roots;
    }

    static boolean isProtocolFactory(Method method) {
        return Modifier.isStatic(method.getModifiers())
                && method.getReturnType() == Protocol.class
                && Arrays.equals(method.getParameterTypes(), new Class<?>[] {Role.class});
    }

    static <T extends AccessibleObject> T makeAccessible(T member) {
        member.setAccessible(true);
        return member;
    }

    @SuppressWarnings("unchecked")
    private void addRoots(String fieldName, Type declaredType, Object value) {
        Type[] types = ((ParameterizedType) declaredType).getActualTypeArguments();
        switch (value) {
            case Protocol<?, ?> protocol -> {
                String description = "version=%d clients=%s"
                        .formatted(
                                protocol.version(),
                                protocol.clientRoles().stream().sorted().toList());
                addCodec(protocol.name() + " request", description, types[0], protocol.requestCodec());
                addCodec(protocol.name() + " response", description, types[1], protocol.responseCodec());
            }
            case CheckedRowCodec<?> codec ->
                roots.add(new Root(fieldName, "", types[0], ((CheckedRowCodec<Object>) codec)::encode, codec::decode));
            default -> addCodec(fieldName, "", types[0], (Codec<?>) value);
        }
    }

    @SuppressWarnings("unchecked")
    private void addCodec(String name, String protocol, Type type, Codec<?> codec) {
        roots.add(new Root(name, protocol, type, ((Codec<Object>) codec)::encode, codec::decode));
    }
}
