package dev.wildhearth.world.undo;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The counts of {@link Claim claims} that remain to be used. */
public final class ClaimTable {
    private final Map<Holding, Map<Holding, Long>> countsByHolding = new HashMap<>();

    public void addClaim(Claim claim) {
        countsByHolding
                .computeIfAbsent(claim.holding(), _ -> new LinkedHashMap<>())
                .merge(claim.source(), claim.count(), Long::sum);
    }

    public void subtractClaim(Claim claim) {
        addClaim(claim.withCount(-claim.count()));
    }

    public List<Claim> listClaims(Holding holding) {
        return countsByHolding.getOrDefault(holding, Map.of()).entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> new Claim(holding, entry.getKey(), entry.getValue()))
                .toList();
    }
}
