package dev.wildhearth.system.formats;

import static java.util.Objects.requireNonNull;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.runtime.Protocol;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.FieldModel;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Describes the formats of the production code. {@code testing/freeze-release.sh} saves them for {@link ReleasedFormatsTest}. */
final class ReleasedFormats {
    /** The packages whose encodings reach another process or a disk. */
    static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(Stream.of(
                            "world",
                            "engine",
                            "game",
                            "runtime",
                            "consensus",
                            "cluster",
                            "lock",
                            "commitlog",
                            "chunkstore",
                            "worker",
                            "gateway",
                            "node",
                            "launcher",
                            "backup",
                            "undo")
                    .map(name -> "dev.wildhearth." + name)
                    .toList());

    /** Constants with these names identify a format, a file, a key or a rule. */
    private static final Pattern CONSTANT_NAME =
            Pattern.compile("(.*_)?(VERSION|MARKER|TAG|MAGIC|PREFIX|SUFFIX|(?<!PER_)KEY|ENTRY|FILE_NAME|RULE_ID)");

    private ReleasedFormats() {}

    static FormatDescription describeFormats(int clusterVersion) throws IOException, ReflectiveOperationException {
        List<Class<?>> classes =
                CLASSES.stream().<Class<?>>map(JavaClass::reflect).toList();
        FormatDescription description = new FormatDescription(clusterVersion).addCodecs(classes);
        description.addConstant("Protocol.MAX_MESSAGE_BYTES", Protocol.MAX_MESSAGE_BYTES);
        // Its ordinals are in the stores' keys.
        description.addType(Table.class);
        for (Class<?> type : classes) {
            addConstants(description, type);
        }
        new ComputedValues(description).addValues();
        return description;
    }

    /** Reads the class file, because reflection would initialize the class. Every public constant of the data model counts. */
    private static void addConstants(FormatDescription description, Class<?> type) throws IOException {
        try (InputStream input =
                requireNonNull(type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class"))) {
            for (FieldModel field : ClassFile.of().parse(input.readAllBytes()).fields()) {
                String name = field.fieldName().stringValue();
                boolean isInDataModel = type.getPackageName().startsWith("dev.wildhearth.world")
                        && field.flags().has(AccessFlag.PUBLIC);
                if (isInDataModel || CONSTANT_NAME.matcher(name).matches()) {
                    field.findAttribute(Attributes.constantValue())
                            .ifPresent(value -> description.addConstant(
                                    TypeDescriber.formatName(type) + "." + name,
                                    value.constant().constantValue().toString().replace("\n", "\\n")));
                }
            }
        }
    }
}
