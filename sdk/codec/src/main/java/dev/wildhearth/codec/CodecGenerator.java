package dev.wildhearth.codec;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Defines one hidden class that implements {@link Codec}. Its nested codecs and method handles are constants, so each call
 * site has one target, whether or not the JIT compiler inlines its caller. See journal/design/generated-codecs.md.
 */
final class CodecGenerator {
    static final ClassDesc WRITER = describeClass(ByteWriter.class);
    static final ClassDesc READER = describeClass(ByteReader.class);

    /** The local variable with the writer or the reader. */
    static final int STREAM_SLOT = 1;

    /** The local variable with the value that {@code write} encodes. */
    static final int VALUE_SLOT = 2;

    private static final ClassDesc CODEC = describeClass(Codec.class);
    private static final MethodTypeDesc WRITE_TYPE = MethodTypeDesc.of(CD_void, WRITER, CD_Object);
    private static final MethodTypeDesc READ_TYPE = MethodTypeDesc.of(CD_Object, READER);
    private static final DirectMethodHandleDesc LINK_HANDLE =
            ConstantDescs.ofCallsiteBootstrap(describeClass(CodecGenerator.class), "linkHandle", CD_CallSite, CD_int);

    private final List<Object> constants = new ArrayList<>();

    static ClassDesc describeClass(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }

    /** Each body must end with a return or a throw. */
    @SuppressWarnings("unchecked")
    Codec<Object> defineCodec(Class<?> type, Consumer<CodeBuilder> writeBody, Consumer<CodeBuilder> readBody) {
        var name = ClassDesc.of(CodecGenerator.class.getPackageName(), "Generated" + type.getSimpleName() + "Codec");
        byte[] classFile = ClassFile.of()
                .build(
                        name,
                        builder -> builder.withInterfaceSymbols(CODEC)
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        ClassFile.ACC_PUBLIC,
                                        code -> code.aload(0)
                                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody("write", WRITE_TYPE, ClassFile.ACC_PUBLIC, writeBody)
                                .withMethodBody("read", READ_TYPE, ClassFile.ACC_PUBLIC, readBody));
        try {
            return (Codec<Object>) MethodHandles.lookup()
                    .defineHiddenClassWithClassData(classFile, List.copyOf(constants), true)
                    .lookupClass()
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot define the codec: type=" + type, e);
        }
    }

    void loadConstant(CodeBuilder code, Object value, ClassDesc type) {
        code.ldc(DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, type, constants.size()));
        constants.add(value);
    }

    /**
     * Calls {@code handle} with the arguments that {@code loadArguments} pushes. It avoids {@code invokeExact}, which fails
     * if the JVM has two instances of one method type; see journal/bugs/hang-33.md.
     */
    void invokeHandle(CodeBuilder code, MethodHandle handle, Runnable loadArguments) {
        int constantIndex = constants.size();
        constants.add(handle);
        loadArguments.run();
        code.invokedynamic(DynamicCallSiteDesc.of(
                LINK_HANDLE, "invoke", handle.type().describeConstable().orElseThrow(), constantIndex));
    }

    /** The bootstrap method of the call sites of {@link #invokeHandle}. */
    static CallSite linkHandle(MethodHandles.Lookup lookup, String name, MethodType type, int constantIndex)
            throws IllegalAccessException {
        return new ConstantCallSite(MethodHandles.classDataAt(lookup, DEFAULT_NAME, MethodHandle.class, constantIndex));
    }

    /** Encodes the value that {@code loadValue} pushes. */
    void invokeWrite(CodeBuilder code, Codec<?> codec, Runnable loadValue) {
        loadConstant(code, codec, CODEC);
        code.aload(STREAM_SLOT);
        loadValue.run();
        code.invokeinterface(CODEC, "write", WRITE_TYPE);
    }

    /** Pushes a decoded value. */
    void invokeRead(CodeBuilder code, Codec<?> codec) {
        loadConstant(code, codec, CODEC);
        code.aload(STREAM_SLOT).invokeinterface(CODEC, "read", READ_TYPE);
    }
}
