package dev.wildhearth.node.plugin;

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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads plug-in jars, adding a call of {@link RuleTimer#checkAbort} to every method entry and backward branch. */
final class InstrumentingClassLoader extends URLClassLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(InstrumentingClassLoader.class);

    /** These close once the loader is unreachable, unlike the files in the JDK's process-wide cache of jar URLs. */
    private final Map<String, JarFile> jarsByUrl = new HashMap<>();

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

    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
        URL url = getResource(name);
        if (url == null) {
            return null;
        }
        try {
            if (url.openConnection() instanceof JarURLConnection entry) {
                JarFile jar = openJar(entry);
                return jar.getInputStream(jar.getJarEntry(entry.getEntryName()));
            }
            return url.openStream();
        } catch (IOException _) {
            return null;
        }
    }

    private synchronized JarFile openJar(JarURLConnection entry) throws IOException {
        String jarUrl = entry.getJarFileURL().toString();
        JarFile jar = jarsByUrl.get(jarUrl);
        if (jar == null) {
            entry.setUseCaches(false);
            jar = entry.getJarFile();
            jarsByUrl.put(jarUrl, jar);
        }
        return jar;
    }

    private Class<?> defineInstrumentedClass(String name, JarURLConnection entry) throws IOException {
        JarFile jar = openJar(entry);
        JarEntry classEntry = jar.getJarEntry(entry.getEntryName());
        byte[] bytes;
        try (InputStream input = jar.getInputStream(classEntry)) {
            ClassFile classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
                    ClassHierarchyResolver.ofResourceParsing(this).cached()));
            bytes = classFile.transformClass(
                    classFile.parse(input.readAllBytes()),
                    ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(AbortCheckInserter::new)));
        }
        String packageName = name.substring(0, Math.max(0, name.lastIndexOf('.')));
        Manifest manifest = jar.getManifest();
        if (manifest != null && getDefinedPackage(packageName) == null) {
            definePackage(packageName, manifest, entry.getJarFileURL());
        }
        return defineClass(
                name, bytes, 0, bytes.length, new CodeSource(entry.getJarFileURL(), classEntry.getCodeSigners()));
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
