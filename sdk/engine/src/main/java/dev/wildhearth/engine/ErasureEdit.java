package dev.wildhearth.engine;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.SessionRule;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.PluginData;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.RuleValue;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The erasure of one player: the logout rules if a session is open, the erase rules, the destruction of the inventory, and
 * the tombstone. A tombstone keeps the version, the epoch, the sequence number, quota totals, an undo's pause and a ban
 * that suspends machines.
 */
public final class ErasureEdit {
    private static final byte[] ABSENT = {};

    private final Engine engine;
    private final ResourceId recordId;
    private final boolean isPreview;
    private final Set<Integer> skippedRuleIds = new HashSet<>();
    private PreparedEdit edit;

    // The results of the latest run.
    private int runningRuleId;
    private boolean isLoggingOut;
    private @Nullable List<PluginData> pluginData;
    private @Nullable Consumer<List<ResourceChange>> tombstoneWriter;

    /** A preview runs only the erase rules, and always ends as a rejection. */
    public ErasureEdit(Engine engine, long playerId, boolean isPreview) {
        this.engine = engine;
        recordId = ResourceId.ofPlayer(playerId);
        this.isPreview = isPreview;
        edit = prepareEdit();
    }

    public PreparedEdit getEdit() {
        return edit;
    }

    /** Returns the result of a preview whose rules have all returned. */
    public Optional<List<PluginData>> findPluginData() {
        return Optional.ofNullable(pluginData);
    }

    /** Returns the rule at which the latest run has ended, or 0 if it ended elsewhere. */
    public int getFailedRuleId() {
        return runningRuleId;
    }

    /** If the latest run has ended at a logout rule, omits that from a new edit and returns true. */
    public boolean trySkipLogoutRule() {
        if (!isLoggingOut) {
            return false;
        }
        isLoggingOut = false;
        skippedRuleIds.add(runningRuleId);
        edit = prepareEdit();
        return true;
    }

    /** Adds the tombstone to {@code changes}, the result of the latest run, and removes their old values of data. */
    public void completeChanges(List<ResourceChange> changes) {
        requireNonNull(tombstoneWriter).accept(changes);
        // The audit trail would otherwise store the erased data once more, for a whole retention period.
        changes.forEach(change -> change.inverses().replaceAll(ErasureEdit::removeValue));
    }

    static boolean isTombstone(Resource resource) {
        return resource instanceof PlayerRecord player && player.isErased();
    }

    /**
     * Returns whether {@code mutation} is applied to {@code tombstone}. Data is discarded, so that a rule which serves
     * many players still commits. Items cannot be discarded, and reject the edit.
     */
    static boolean checkTombstoneWrite(Resource tombstone, Mutation.Reversible mutation) {
        if (mutation instanceof Mutation.SetSlot set && !set.stack().isEmpty()) {
            throw new RejectionException(
                    "player was erased: playerId=" + tombstone.getId().getPlayerId());
        }
        return mutation instanceof Mutation.SetCustomData set && isEngineKey(set.key());
    }

    private static boolean isEngineKey(String key) {
        return key.startsWith(QuotaLedger.KEY_PREFIX) || key.startsWith(UndoKeys.PREFIX);
    }

    /** Returns whether {@code mutation} writes a quota total or an undo's state, which are not personal data. */
    static boolean isEngineData(Mutation.Reversible mutation) {
        return (mutation instanceof Mutation.SetCustomData data && isEngineKey(data.key()))
                || (mutation instanceof Mutation.SetBlockData blockData && isEngineKey(blockData.key()));
    }

    private static Mutation.Reversible removeValue(Mutation.Reversible inverse) {
        return isEngineData(inverse) ? inverse : RuleValue.removeFrom(inverse);
    }

    private PreparedEdit prepareEdit() {
        return new PreparedEdit(new ResourceSet(engine.getWorld(), recordId), QuotaLedger.NO_PAYER, this::applyRules)
                .bindTo(engine.getRules());
    }

    private void applyRules(WorkingSet workingSet) {
        pluginData = null;
        isLoggingOut = false;
        runningRuleId = 0;
        var player = (PlayerRecord) workingSet.getResource(recordId, false);
        if (!isPreview && player.getCustomValue(PlayerRecord.SESSION_KEY).length > 0) {
            isLoggingOut = true;
            for (Registration<SessionRule> logout : workingSet.rules.getLogoutRules()) {
                if (!skippedRuleIds.contains(logout.ruleId())) {
                    runRule(workingSet, logout.ruleId(), () -> {
                        Actor actor = createActor(player);
                        logout.rule().apply(new ActionContext(workingSet, actor, 0));
                        workingSet.interceptChanges(new EditOrigin(logout.ruleId(), actor, null, true));
                        requireEntityQuota(workingSet);
                    });
                }
            }
            isLoggingOut = false;
        }
        var transaction = new ActionContext(workingSet, createActor(player), 0);
        workingSet
                .rules
                .getEraseRules()
                .forEach(erase ->
                        runRule(workingSet, erase.ruleId(), () -> erase.rule().onErase(transaction)));
        runningRuleId = 0;
        if (isPreview) {
            pluginData = collectPluginData(workingSet);
            throw new RejectionException("a preview changes nothing");
        }
        destroyItems(transaction);
        Resource counter = workingSet.getResource(ErasedPlayers.COUNTER_ID, false);
        Resource page = workingSet.getResource(ErasedPlayers.getOpenPageId(counter), false);
        tombstoneWriter = changes -> {
            registerErasure(changes, counter, page);
            writeTombstone(changes, player);
        };
    }

    private Actor createActor(PlayerRecord player) {
        return new Actor(
                recordId.getPlayerId(), player.findStartPosition().orElse(new BlockPosition(0, 0, 0)), List.of());
    }

    /** The commit would check this too, but would refuse the erasure instead of skipping the rule. */
    private static void requireEntityQuota(WorkingSet workingSet) {
        WorkingSet.Savepoint savepoint = workingSet.createSavepoint();
        new QuotaLedger(workingSet.quotas, workingSet, QuotaLedger.NO_PAYER).settleEntities(true);
        workingSet.rollBackTo(savepoint);
    }

    private void runRule(WorkingSet workingSet, int ruleId, Runnable rule) {
        runningRuleId = ruleId;
        try {
            rule.run();
        } catch (RuleSuspendedException _) {
            throw new RuleNotReadyException();
        }
        if (workingSet.isIncomplete()) {
            throw new RejectionException("the rule has caught the signal of a missing resource");
        }
        // The commit would check this too, but would not show which rule is at fault.
        workingSet.ledger.requireBalance();
    }

    private static void destroyItems(ActionTransaction transaction) {
        Inventory inventory = transaction.getActorInventory();
        for (int slotIndex = inventory.getUsedSlotCount() - 1; slotIndex >= 0; slotIndex--) {
            ItemStack stack = inventory.getSlot(slotIndex);
            if (!stack.isEmpty()) {
                transaction.declareDestroyed(stack);
                inventory.setSlot(slotIndex, ItemStack.EMPTY);
            }
        }
    }

    /** Lists the first inverse of each value, which is the stored one. */
    private List<PluginData> collectPluginData(WorkingSet workingSet) {
        var valuesByResource = new TreeMap<ResourceId, Map<Object, Mutation>>();
        for (WorkingSet.UndoEntry entry : workingSet.getUndoLog()) {
            ResourceId resourceId = entry.resource().getId();
            Object element = switch (entry.inverse()) {
                case Mutation.SetSlot set -> set.slotIndex();
                case Mutation.SetBlockData set -> set.key();
                case Mutation.SetEntityData set -> set.key();
                default -> "";
            };
            if (!resourceId.equals(recordId)) {
                valuesByResource
                        .computeIfAbsent(resourceId, _ -> new LinkedHashMap<>())
                        .putIfAbsent(
                                List.of(
                                        Location.of(resourceId, entry.inverse()),
                                        entry.inverse().getClass(),
                                        element),
                                entry.inverse());
            }
        }
        return valuesByResource.entrySet().stream()
                .map(values -> new PluginData(
                        values.getKey(), List.copyOf(values.getValue().values())))
                .toList();
    }

    private void registerErasure(List<ResourceChange> changes, Resource counter, Resource page) {
        Mutation.SetCustomData entry = ErasedPlayers.createEntry(recordId.getPlayerId());
        if (page.getCustomValue(entry.key()).length == 0) {
            ResourceChange.applyMutation(changes, page, entry);
            ResourceChange.applyMutation(changes, counter, ErasedPlayers.createIncrement(counter));
        }
    }

    /** The new epoch fences every request of the player's connections. */
    private static void writeTombstone(List<ResourceChange> changes, PlayerRecord player) {
        Optional<Ban> suspension = Ban.readFrom(player).filter(Ban::suspendsMachines);
        var mutations = new ArrayList<Mutation>();
        player.listCustomKeys("").stream()
                .filter(key -> !isEngineKey(key))
                .forEach(key -> mutations.add(new Mutation.SetCustomData(key, ABSENT)));
        suspension.ifPresent(ban -> mutations.add(Ban.createMutation(Optional.of(ban.withoutReason()))));
        mutations.add(new Mutation.SetCustomData(PlayerRecord.ERASED_KEY, new byte[1]));
        mutations.add(new Mutation.ClearPlayerState());
        mutations.add(new Mutation.SetConnection(player.getEpoch() + 1, Ban.NO_CLIENT_ID));
        mutations.forEach(mutation -> ResourceChange.applyMutation(changes, player, mutation));
    }
}
