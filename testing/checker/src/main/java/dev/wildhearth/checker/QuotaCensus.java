package dev.wildhearth.checker;

import dev.wildhearth.checker.EditChanges.DataKey;
import dev.wildhearth.checker.QuotaData.Charge;
import dev.wildhearth.checker.format.ResourceIds;
import dev.wildhearth.checker.format.StorageRecord.ResourceState;
import dev.wildhearth.checker.format.Write;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Recomputes the totals of quotas from the exported machines, containers and entities, whatever rule made them. Thread-safe. */
final class QuotaCensus {
    private final Map<DataKey, Long> storedTotals = new ConcurrentHashMap<>();
    private final Map<DataKey, Long> computedTotals = new ConcurrentHashMap<>();
    private final Findings findings;

    QuotaCensus(Findings findings) {
        this.findings = findings;
    }

    void addStored(ResourceState state) {
        Set<String> allowedChargeKeys = new HashSet<>();
        Set<String> identityKeys = new HashSet<>();
        for (Write write : state.contents()) {
            if (write instanceof Write.EntityWrite entity) {
                identityKeys.add(Write.EntityWrite.formatKeyPrefix(entity.index()) + Write.EntityWrite.IDENTITY_NAME);
            } else if (write instanceof Write.MachineWrite machine && machine.ruleId() != 0) {
                allowedChargeKeys.add(QuotaData.CHARGE_KEY_PREFIX + machine.index());
            } else if (write instanceof Write.OwnerWrite(int _, long ownerId) && ownerId != 0) {
                computedTotals.merge(QuotaData.getContainerTotal(ownerId), 1L, Long::sum);
            }
        }
        for (Write write : state.contents()) {
            if (write instanceof Write.DataWrite entry && identityKeys.contains(entry.key())) {
                addEntity(ByteBuffer.wrap(entry.value()).getLong(Long.BYTES));
            } else if (write instanceof Write.DataWrite entry) {
                addEntry(state.resourceId(), entry, allowedChargeKeys);
            }
        }
    }

    /** A player may own more containers than were charged, because an administrator's installations are free. */
    void checkTotals() {
        Stream.concat(storedTotals.keySet().stream(), computedTotals.keySet().stream())
                .distinct()
                .forEach(key -> {
                    long storedTotal = storedTotals.getOrDefault(key, 0L);
                    long computedTotal = computedTotals.getOrDefault(key, 0L);
                    if (key.key().equals(QuotaData.CONTAINERS_KEY)
                            ? storedTotal > computedTotal
                            : storedTotal != computedTotal) {
                        reportViolation(
                                "quota total differs from the stored blocks",
                                key,
                                " storedTotal=" + storedTotal + " computedTotal=" + computedTotal);
                    }
                });
    }

    private void addEntity(long ownerId) {
        if (ownerId != 0) {
            computedTotals.merge(new DataKey(ResourceIds.ofPlayer(ownerId), QuotaData.ENTITIES_KEY), 1L, Long::sum);
        }
    }

    private void addEntry(long resourceId, Write.DataWrite entry, Set<String> allowedChargeKeys) {
        var key = new DataKey(resourceId, entry.key());
        if (entry.key().equals(QuotaData.STEPS_KEY)
                || entry.key().equals(QuotaData.CONTAINERS_KEY)
                || entry.key().equals(QuotaData.ENTITIES_KEY)) {
            storedTotals.put(key, QuotaData.decodeTotal(entry.value()));
        } else if (entry.key().startsWith(QuotaData.CHARGE_KEY_PREFIX)) {
            Charge charge = Charge.decodeValue(entry.value());
            charge.listTotals(resourceId)
                    .forEach(total -> computedTotals.merge(total, (long) charge.stepsPerMinute(), Long::sum));
            if (!allowedChargeKeys.contains(entry.key())) {
                reportViolation("charge has no machine", key, "");
            }
        }
    }

    private void reportViolation(String description, DataKey key, String fields) {
        findings.addViolation(
                Invariant.ATOMICITY,
                "%s: resource=%s key=%s%s"
                        .formatted(description, ResourceIds.formatId(key.resourceId()), key.key(), fields));
    }
}
