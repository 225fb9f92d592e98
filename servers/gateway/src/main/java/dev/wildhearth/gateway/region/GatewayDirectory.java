package dev.wildhearth.gateway.region;

import dev.wildhearth.protocol.GatewayAddresses;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** The addresses at which players reach the gateways, each as {@code host:port}. */
public final class GatewayDirectory {
    private static final Pattern LOOPBACK_HOST = Pattern.compile("^(localhost|127\\.0\\.0\\.1|\\[::1]):");

    private final NodeContext context;
    private final RedirectMode mode;
    private GatewayAddresses addresses = GatewayAddresses.getDefaultInstance();

    /** Normalized. It outlasts this gateway's removal from the cluster file, when its clients most need the others. */
    private String ownAddress = "";

    public GatewayDirectory(NodeContext context, RedirectMode mode) {
        this.context = context;
        this.mode = mode;
        refreshAddresses();
    }

    /** Returns whether the client of {@code hello} follows redirects and may learn the addresses. */
    public boolean isRedirectable(Hello hello) {
        String address = hello.getGatewayAddress();
        return !address.isEmpty()
                && switch (mode) {
                    case DIRECT -> normalize(address).equals(ownAddress);
                    case ALL -> true;
                    case NONE -> false;
                };
    }

    /** Returns the same instance until the addresses change. */
    public GatewayAddresses getAddresses() {
        return addresses;
    }

    /** Adopts the gateways of the current cluster file. */
    public void refreshAddresses() {
        ownAddress =
                findAddress(context.nodeId()).map(GatewayDirectory::normalize).orElse(ownAddress);
        List<String> currentAddresses = context.topology().getNodes(Role.GATEWAY).stream()
                .flatMap(gateway -> findAddress(gateway).stream())
                .toList();
        if (!currentAddresses.equals(addresses.getAddressesList())) {
            addresses = GatewayAddresses.newBuilder()
                    .addAllAddresses(currentAddresses)
                    .build();
        }
    }

    public Optional<String> findAddress(NodeId gateway) {
        return context.topology().findPlayerAddress(gateway);
    }

    private static String normalize(String address) {
        return LOOPBACK_HOST.matcher(address.toLowerCase(Locale.ROOT)).replaceFirst("localhost:");
    }
}
