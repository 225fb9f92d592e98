package dev.wildhearth.launcher.plugin;

import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The versions of the plug-ins on the disk of a worker or lock replica, each a directory of jars. */
public final class PluginStore {
    static final List<Role> STORING_ROLES = List.of(Role.WORKER, Role.LOCK);
    static final String VERSION_ROOT_NAME = "plugin-versions";

    private static final int RETAINED_VERSION_COUNT = 16;

    /** The coarsest resolution of a file system's times. */
    private static final long USE_STEP_MILLIS = 2000;

    private final NodeContext context;
    private final Path versionRoot;
    private final Path uploadRoot;
    private final ActivationLog activations;

    /** Spares the serving thread one pass over the jars for each peer. A download verifies the digests itself. */
    private final Map<String, List<PluginProtocol.Jar>> jarsByVersion = new HashMap<>();

    private volatile PluginSnapshot running;

    public PluginStore(NodeContext context, ClusterDirectory directory, PluginSnapshot installed) {
        this.context = context;
        versionRoot = getVersionRoot(directory, context.nodeId());
        uploadRoot = directory.getDataDirectory(context.nodeId()).resolve("plugin-uploads");
        activations = openActivationLog(directory, context.nodeId());
        running = installed;
    }

    /** Returns the other nodes that may store a version, workers first. Call it on the event loop. */
    public static List<NodeId> listPeers(NodeContext context) {
        return STORING_ROLES.stream()
                .flatMap(role -> context.topology().getNodes(role).stream())
                .filter(nodeId -> !nodeId.equals(context.nodeId()))
                .toList();
    }

    static Path getVersionRoot(ClusterDirectory directory, NodeId nodeId) {
        return directory.getDataDirectory(nodeId).resolve(VERSION_ROOT_NAME);
    }

    /** Returns the directory of the version that {@code workerId} activated last, if its jars are intact. Blocking. */
    public static Optional<Path> findActivatedVersion(ClusterDirectory directory, NodeId workerId) {
        Path root = getVersionRoot(directory, workerId);
        return openActivationLog(directory, workerId).listActivations().stream()
                .max(Comparator.comparingLong(PluginActivation::rolloutNumber))
                .map(PluginActivation::version)
                .filter(version -> hasVersion(root.resolve(version), version))
                .map(root::resolve);
    }

    /** A restored world has a log of its own, because it reuses rollout numbers and accepts the original's worker directories. */
    static ActivationLog openActivationLog(ClusterDirectory directory, NodeId nodeId) {
        WorldSettings world = directory.loadConfig().getSettings(WorldSection.NAME, WorldSettings.DEFAULTS);
        String name = "plugin-activations" + (world.generation() == 0 ? "" : "-of-world-" + world.instanceId());
        return new ActivationLog(directory.getDataDirectory(nodeId).resolve(name));
    }

    /** Blocking. */
    public void recordActivation(PluginActivation activation) {
        activations.recordActivation(activation);
    }

    /** Call it if the rollout number is 0, which makes every activation one of a discarded history. Blocking. */
    public void deleteActivations() {
        activations.deleteConflictingActivations(0, "");
    }

    public PluginSnapshot getRunningPlugins() {
        return running;
    }

    public void setRunningPlugins(PluginSnapshot plugins) {
        running = plugins;
    }

    /** Answers {@link PluginProtocol}. {@code stager} gets a version and the receiver of the response. */
    public void startServing(BiConsumer<String, Consumer<PluginProtocol.Response>> stager) {
        BlockingExecutor executor = context.loop().createBackgroundExecutor("plugins");
        context.network().listen(PluginProtocol.PROTOCOL, connection -> new ConnectionHandler<>() {
            @Override
            public void onMessage(PluginProtocol.Request request) {
                boolean isAdmin = connection.getPeer().role() == Role.ADMIN;
                if (request instanceof PluginProtocol.StageVersion stage && isAdmin) {
                    stager.accept(stage.version(), connection::send);
                } else {
                    executor.submit(
                            () -> answerRequest(request, isAdmin),
                            connection::send,
                            failure -> connection.send(new PluginProtocol.Failed(failure.toString())));
                }
            }

            @Override
            public void onClose() {}
        });
    }

    /** Returns {@code version} from this disk, an upload or one of {@code peers}. Blocking, and for one thread. */
    public PluginSnapshot obtainVersion(String version, List<NodeId> peers) {
        // A rollback needs the running jars, which may be only in this host's plug-in directory.
        PluginSnapshot current = running;
        storeVersion(
                current.getVersion(),
                upload -> current.getFiles()
                        .forEach(jar -> DurableFiles.copyFile(jar, upload.resolve(jar.getFileName()))));
        fetchVersion(version, peers);
        return PluginSnapshot.openDirectory(resolveVersion(versionRoot, version));
    }

    /** Syncs an intact copy of {@code version} to this disk, unless it has one. Blocking, and for one thread. */
    void fetchVersion(String version, List<NodeId> peers) {
        storeVersion(
                version,
                upload -> RunningPlugins.findVersion(context, peers, version)
                        .orElseThrow(() -> new ClusterException(
                                "no worker or lock replica has the plug-ins; deploy them again: version=" + version))
                        .downloadJars(upload));
    }

    /** Marks {@code versions} as used, and deletes those that were used longest ago. For the thread of {@link #obtainVersion}. */
    public void retainVersions(List<String> versions) throws IOException {
        retainVersions(versionRoot, versions);
    }

    /** The directories' modification times serve as a counter of uses, so the wall clock cannot make a used version the oldest. */
    static void retainVersions(Path versionRoot, List<String> versions) throws IOException {
        long lastUseMillis = DurableFiles.listDirectory(versionRoot).stream()
                .mapToLong(directory -> directory.toFile().lastModified())
                .max()
                .orElse(0);
        for (String version : versions) {
            Path stored = resolveVersion(versionRoot, version);
            if (Files.exists(stored)) {
                Files.setLastModifiedTime(stored, FileTime.fromMillis(lastUseMillis + USE_STEP_MILLIS));
            }
        }
        DurableFiles.listDirectory(versionRoot).stream()
                .sorted(Comparator.comparingLong(
                        directory -> -directory.toFile().lastModified()))
                .skip(RETAINED_VERSION_COUNT)
                .forEach(DurableFiles::deleteRecursively);
    }

    /** Calls {@code downloader} with an empty directory, unless an intact copy is stored or uploaded. */
    private void storeVersion(String version, Consumer<Path> downloader) {
        Path stored = resolveVersion(versionRoot, version);
        Path upload = resolveVersion(uploadRoot, version);
        if (!hasVersion(stored, version)) {
            DurableFiles.createDirectories(upload);
            if (!hasVersion(upload, version)) {
                DurableFiles.listDirectory(upload).forEach(DurableFiles::deleteRecursively);
                downloader.accept(upload);
            }
            if (!hasVersion(upload, version)) {
                throw new ClusterException("the jars do not match their version: version=" + version);
            }
            DurableFiles.syncRecursively(upload);
            DurableFiles.deleteRecursively(stored);
            DurableFiles.createDirectories(versionRoot);
            DurableFiles.renameDirectory(upload, stored);
        }
        DurableFiles.deleteRecursively(upload);
    }

    private PluginProtocol.Response answerRequest(PluginProtocol.Request request, boolean isAdmin) throws IOException {
        return switch (request) {
            case PluginProtocol.ListJars list -> new PluginProtocol.JarList(listJars(list.version()));
            case PluginProtocol.ListActivations _ -> new PluginProtocol.ActivationList(activations.listActivations());
            case PluginProtocol.ReadPage read ->
                PluginSnapshot.readPage(
                        resolveJar(
                                isRunning(read.version())
                                        ? running.getDirectory()
                                        : resolveVersion(versionRoot, read.version()),
                                read.name()),
                        read.offset());
            case PluginProtocol.WritePage page when isAdmin -> writePage(page);
            default -> new PluginProtocol.Failed("only an administrator may change plug-ins");
        };
    }

    private PluginProtocol.Response writePage(PluginProtocol.WritePage page) throws IOException {
        Path jar = resolveJar(Files.createDirectories(resolveVersion(uploadRoot, page.version())), page.name());
        Files.write(
                jar,
                page.bytes(),
                StandardOpenOption.CREATE,
                page.offset() == 0 ? StandardOpenOption.TRUNCATE_EXISTING : StandardOpenOption.APPEND);
        return new PluginProtocol.Completed();
    }

    private List<PluginProtocol.Jar> listJars(String version) {
        if (isRunning(version)) {
            return running.getJars();
        }
        Path stored = resolveVersion(versionRoot, version);
        if (!(jarsByVersion.containsKey(version) ? Files.isDirectory(stored) : hasVersion(stored, version))) {
            throw new ClusterException("unknown version: version=" + version);
        }
        return jarsByVersion.computeIfAbsent(version, _ -> describeJars(stored));
    }

    private boolean isRunning(String version) {
        return version.isEmpty() || version.equals(running.getVersion());
    }

    public static boolean hasVersion(Path directory, String version) {
        return Files.isDirectory(directory) && version.equals(PluginProtocol.computeVersion(describeJars(directory)));
    }

    private static List<PluginProtocol.Jar> describeJars(Path directory) {
        return ClusterDirectory.listJars(directory).stream()
                .map(PluginSnapshot::describeJar)
                .toList();
    }

    private static Path resolveVersion(Path root, String version) {
        if (!version.matches("[0-9a-f]{16}")) {
            throw new ClusterException("version must be 16 hexadecimal digits: version=" + version);
        }
        return root.resolve(version);
    }

    private static Path resolveJar(Path directory, String name) {
        if (!PluginProtocol.isJarName(name)) {
            throw new ClusterException("invalid name of a jar: name=" + name);
        }
        return directory.resolve(name);
    }
}
