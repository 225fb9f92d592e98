package dev.wildhearth.cli.inspect;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/** One edit's changes to one resource, as {@code audit} prints them. Each change has a kind and the new values, and the old ones under {@code previous}. */
public record AuditEntry(
        String time,
        long position,
        long playerId,
        long machineOwnerId,
        long sequenceNumber,
        int ruleId,
        String resource,
        long version,
        List<ObjectNode> changes) {
    public static AuditEntry of(long position, long wallClockMillis, ResourceDelta delta) {
        return of(position, wallClockMillis, delta, _ -> false);
    }

    /** Shows neither the key nor the value of a mutation or an inverse that {@code isWithheld} accepts. */
    static AuditEntry of(long position, long wallClockMillis, ResourceDelta delta, Predicate<Mutation> isWithheld) {
        ResourceDelta.Cause cause = delta.cause();
        return new AuditEntry(
                Instant.ofEpochMilli(wallClockMillis).toString(),
                position,
                cause.playerId(),
                cause.machineOwnerId(),
                cause.sequenceNumber(),
                cause.ruleId(),
                delta.resourceId().toString(),
                delta.version(),
                cause.isErasure() ? List.of(createChange("erasure")) : describeChanges(delta, isWithheld));
    }

    public String formatText() {
        var text = new StringBuilder("%s %s changed %s: rule_id=%d version=%d position=%d"
                .formatted(time, describeAuthor(), resource, ruleId, version, position));
        for (ObjectNode change : changes) {
            text.append("\n   ");
            change.properties().forEach(field -> text.append(" " + field.getKey() + "=" + field.getValue()));
        }
        return text.toString();
    }

    private String describeAuthor() {
        if (playerId != 0) {
            return "player " + playerId;
        }
        if (ruleId == ResourceDelta.Cause.UNDO_RULE_ID) {
            return "an undo";
        }
        if (ruleId == ResourceDelta.Cause.ERASURE_RULE_ID) {
            return "an erasure";
        }
        if (ruleId == ResourceDelta.Cause.IMPORT_RULE_ID) {
            return "an import";
        }
        String source = ruleId == ResourceDelta.Cause.CROSSING_RULE_ID ? "an entity's crossing" : "a machine";
        return machineOwnerId == 0 ? source : source + " of player " + machineOwnerId;
    }

    private static List<ObjectNode> describeChanges(ResourceDelta delta, Predicate<Mutation> isWithheld) {
        Iterator<Mutation.Reversible> inverses = delta.decodeInverses().iterator();
        var changes = new ArrayList<ObjectNode>();
        for (Mutation mutation : delta.mutations()) {
            Mutation inverse = mutation instanceof Mutation.Reversible && inverses.hasNext() ? inverses.next() : null;
            if (isWithheld.test(mutation) || (inverse != null && isWithheld.test(inverse) && isRemoval(mutation))) {
                changes.add(createChange("withheld"));
                continue;
            }
            ObjectNode change = describeMutation(delta.resourceId(), mutation);
            if (inverse != null) {
                change.set(
                        "previous",
                        isWithheld.test(inverse)
                                ? createChange("withheld")
                                : describeMutation(delta.resourceId(), inverse)
                                        .remove(List.of("location", "slot_index", "key")));
            }
            changes.add(change);
        }
        return changes;
    }

    static boolean isRemoval(Mutation mutation) {
        return switch (mutation) {
            case Mutation.SetCustomData set -> set.value().length == 0;
            case Mutation.SetBlockData set -> set.value().length == 0;
            case Mutation.SetEntityData set -> set.value().length == 0;
            default -> false;
        };
    }

    static ObjectNode describeMutation(ResourceId id, Mutation mutation) {
        return switch (mutation) {
            case Mutation.SetBlock set ->
                createChange("block", id, set.blockIndex()).put("block_type", set.blockType());
            case Mutation.ReplaceBlocks replacement ->
                createChange("imported_blocks", id, replacement.box().minBlockIndex())
                        .put(
                                "last_location",
                                ResourceReport.formatLocation(
                                        id, replacement.box().maxBlockIndex()));
            case Mutation.SetSlot set ->
                createChange("slot", id, set.containerKey())
                        .put("slot_index", set.slotIndex())
                        .put("item_type", set.stack().type())
                        .put("count", set.stack().count())
                        .put("unique_id", set.stack().uniqueId());
            case Mutation.SetContainer set ->
                set.spec()
                        .map(spec -> createChange("container", id, set.containerKey())
                                .put("slot_count", spec.slotCount())
                                .put("owner_id", spec.ownerId()))
                        .orElseGet(() -> createChange("container_removed", id, set.containerKey()));
            case Mutation.SetMachine set ->
                set.machine()
                        .map(machine -> createChange("machine", id, set.blockIndex())
                                .put("rule_id", machine.ruleId())
                                .put("label", machine.label()))
                        .orElseGet(() -> createChange("machine_removed", id, set.blockIndex()));
            case Mutation.SetCustomData set ->
                createChange("custom_data").put("key", set.key()).put("value", set.value());
            case Mutation.SetBlockData set ->
                createChange("block_data", id, set.blockIndex())
                        .put("key", set.key())
                        .put("value", set.value());
            case Mutation.SetBlockUpdate set ->
                createChange("block_update", id, set.blockIndex()).put("due_tick", set.dueTick());
            case Mutation.RecordMachineStep step ->
                createChange("machine_step", id, step.blockIndex()).put("tick", step.tick());
            case Mutation.RecordInstallation installation ->
                createChange("container_installation", id, installation.blockIndex());
            case Mutation.SetEntity set ->
                set.entity()
                        .map(entity -> describeMotion(
                                createChange("entity", id, set.entityKey())
                                        .put("entity_id", entity.id())
                                        .put("entity_type", entity.type())
                                        .put("owner_id", entity.ownerId()),
                                entity.motion()))
                        .orElseGet(() -> createChange("entity_removed", id, set.entityKey()));
            case Mutation.SetEntityMotion set ->
                describeMotion(createChange("entity_motion", id, set.entityKey()), set.motion());
            case Mutation.SetEntityData set ->
                createChange("entity_data", id, set.entityKey())
                        .put("key", set.key())
                        .put("value", set.value());
            case Mutation.SetEntityStepTick set ->
                createChange("entity_step", id, set.entityKey()).put("tick", set.tick());
            case Mutation.SetEntityVersion set ->
                createChange("entity_version", id, set.entityKey())
                        .put("entity_id", set.entityId())
                        .put("version", set.version());
            case Mutation.SetEntityDeparture set ->
                createChange("entity_departure")
                        .put("entity_id", set.entityId())
                        .put(
                                "target",
                                set.departure()
                                        .map(departure ->
                                                departure.targetChunkId().toString())
                                        .orElse(null));
            case Mutation.SetConnection set -> createChange("login").put("epoch", set.epoch());
            case Mutation.SetPosition set ->
                createChange("position").put("location", set.position().toString());
            case Mutation.SetTravelOrigin origin ->
                createChange("travel_origin")
                        .put("location", origin.position().toString())
                        .put("unix_millis", origin.unixMillis());
            case Mutation.ClearPlayerState _ -> createChange("erasure");
            case Mutation.RecordReply reply -> createChange("reply").put("size_bytes", reply.payload().length);
            case Mutation.RecordOutcome recorded ->
                createChange("outcome")
                        .put("status", recorded.outcome().status().name())
                        .put("reason", recorded.outcome().reason());
        };
    }

    private static ObjectNode describeMotion(ObjectNode change, Motion motion) {
        return change.put("start", motion.start().toString())
                .put("end", motion.computeEnd().toString())
                .put("end_tick", motion.computeEndTick());
    }

    private static ObjectNode createChange(String kind, ResourceId id, int blockIndex) {
        return createChange(kind).put("location", ResourceReport.formatLocation(id, blockIndex));
    }

    private static ObjectNode createChange(String kind) {
        return JsonNodeFactory.instance.objectNode().put("kind", kind);
    }
}
