package dev.wildhearth.cli.plugin;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.security.CodeSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.jar.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads plug-in jars, adding a call of {@link RuleTimer#checkAbort} to every method entry and backward branch. */
final class InstrumentingClassLoader extends URLClassLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(InstrumentingClassLoader.class);

    InstrumentingClassLoader(List<URL> jars) {
        super(jars.toArray(URL[]::new), RuleTimer.class.getClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        URL url = findResource(name.replace('.', '/') + ".class");
        if (url == null) {
            throw new ClassNotFoundException(name);
        }
        try {
            return url.openConnection() instanceof JarURLConnection entry
                    ? defineInstrumentedClass(name, entry)
                    : super.findClass(name);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        } catch (IllegalArgumentException e) {
            // Stack maps cannot be computed for code that refers to an absent optional dependency.
            LOGGER.warn("loops in this plug-in class cannot be aborted: class={} reason={}", name, e.getMessage());
            return super.findClass(name);
        }
    }

    private Class<?> defineInstrumentedClass(String name, JarURLConnection entry) throws IOException {
        byte[] bytes;
        try (InputStream input = entry.getInputStream()) {
            ClassFile classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
                    ClassHierarchyResolver.ofResourceParsing(this).cached()));
            bytes = classFile.transformClass(
                    classFile.parse(input.readAllBytes()),
                    ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(AbortCheckInserter::new)));
        }
        String packageName = name.substring(0, Math.max(0, name.lastIndexOf('.')));
        Manifest manifest = entry.getManifest();
        if (manifest != null && getDefinedPackage(packageName) == null) {
            definePackage(packageName, manifest, entry.getJarFileURL());
        }
        return defineClass(
                name,
                bytes,
                0,
                bytes.length,
                new CodeSource(entry.getJarFileURL(), entry.getJarEntry().getCodeSigners()));
    }

    private static final class AbortCheckInserter implements CodeTransform {
        private final Set<Label> precedingLabels = new HashSet<>();

        @Override
        public void atStart(CodeBuilder builder) {
            insertCheck(builder);
        }

        @Override
        public void accept(CodeBuilder builder, CodeElement element) {
            if (element instanceof LabelTarget target) {
                precedingLabels.add(target.label());
            } else if (element instanceof BranchInstruction branch && precedingLabels.contains(branch.target())) {
                insertCheck(builder);
            }
            builder.with(element);
        }

        private static void insertCheck(CodeBuilder builder) {
            builder.invokestatic(ClassDesc.of(RuleTimer.class.getName()), "checkAbort", ConstantDescs.MTD_void);
        }
    }
}
