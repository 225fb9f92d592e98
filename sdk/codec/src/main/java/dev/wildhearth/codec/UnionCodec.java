package dev.wildhearth.codec;

import static dev.wildhearth.codec.CodecGenerator.READER;
import static dev.wildhearth.codec.CodecGenerator.STREAM_SLOT;
import static dev.wildhearth.codec.CodecGenerator.VALUE_SLOT;
import static dev.wildhearth.codec.CodecGenerator.WRITER;
import static dev.wildhearth.codec.CodecGenerator.describeClass;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Generates the codec of a sealed interface, which encodes an implementation's {@link Tag} and then its components. */
final class UnionCodec {
    private final CodecGenerator generator = new CodecGenerator();
    private final Class<?> type;
    private final SortedMap<Integer, Class<?>> variantsByTag = new TreeMap<>();

    private UnionCodec(Class<?> type) {
        this.type = type;
    }

    static Codec<Object> create(Class<?> type) {
        var codec = new UnionCodec(type);
        codec.addVariants(type);
        return codec.generator.defineCodec(type, codec::generateWrite, codec::generateRead);
    }

    /** Generated code calls this. */
    static DecodingException createTagFailure(String typeName, int tag) {
        return new DecodingException("unknown tag: type=%s tag=%d".formatted(typeName, tag));
    }

    private void addVariants(Class<?> subtype) {
        if (subtype.isSealed()) {
            List.of(subtype.getPermittedSubclasses()).forEach(this::addVariants);
            return;
        }
        Tag tag = requireNonNull(subtype.getAnnotation(Tag.class), () -> "missing @Tag: type=" + subtype);
        if (variantsByTag.putIfAbsent(tag.value(), subtype) != null) {
            throw new IllegalArgumentException("duplicate tag: type=%s tag=%d".formatted(type, tag.value()));
        }
    }

    /** The last variant needs no comparison, because its codec casts the value. */
    private void generateWrite(CodeBuilder code) {
        variantsByTag.forEach((tag, variant) -> {
            Label nextVariant = code.newLabel();
            boolean isLast = tag.equals(variantsByTag.lastKey());
            if (!isLast) {
                code.aload(VALUE_SLOT).invokevirtual(CD_Object, "getClass", MethodTypeDesc.of(CD_Class));
                generator.loadConstant(code, variant, CD_Class);
                code.if_acmpne(nextVariant);
            }
            code.aload(STREAM_SLOT)
                    .loadConstant(tag.intValue())
                    .invokevirtual(WRITER, "writeInt", MethodTypeDesc.of(CD_void, CD_int));
            generator.invokeWrite(code, Codecs.deriveErased(variant), () -> code.aload(VALUE_SLOT));
            code.return_();
            if (!isLast) {
                code.labelBinding(nextVariant);
            }
        });
    }

    private void generateRead(CodeBuilder code) {
        int tagSlot = STREAM_SLOT + 1;
        Label unknownTag = code.newLabel();
        List<SwitchCase> cases = variantsByTag.keySet().stream()
                .map(tag -> SwitchCase.of(tag, code.newLabel()))
                .toList();
        code.aload(STREAM_SLOT)
                .invokevirtual(READER, "readInt", MethodTypeDesc.of(CD_int))
                .istore(tagSlot)
                .iload(tagSlot)
                .lookupswitch(unknownTag, cases);
        for (SwitchCase variantCase : cases) {
            code.labelBinding(variantCase.target());
            generator.invokeRead(code, Codecs.deriveErased(requireNonNull(variantsByTag.get(variantCase.caseValue()))));
            code.areturn();
        }
        code.labelBinding(unknownTag)
                .ldc(type.getSimpleName())
                .iload(tagSlot)
                .invokestatic(
                        describeClass(UnionCodec.class),
                        "createTagFailure",
                        MethodTypeDesc.of(describeClass(DecodingException.class), CD_String, CD_int))
                .athrow();
    }
}
