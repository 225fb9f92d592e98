package dev.wildhearth.cli.cluster;

import dev.wildhearth.cli.DirectoryOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "manifests", description = "Prints Kubernetes manifests with one pod for each node. They hold no keys.")
final class ManifestsCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--image", required = true, paramLabel = "IMAGE", description = "The container image.")
    private String image = "";

    @Option(names = "--store-volume-gib", paramLabel = "N", description = "The size of each chunk store's volume.")
    private int storeVolumeGib = 500;

    @Override
    public void run() {
        var manifests = new KubernetesManifests(directoryOption.getDirectory().loadConfig(), image, storeVolumeGib);
        directoryOption.getOutput().println(manifests.formatYaml().stripTrailing());
    }
}
