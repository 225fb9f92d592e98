package dev.wildhearth.engine;

import dev.wildhearth.api.BlockRule;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.WorldSettings;
import org.jspecify.annotations.Nullable;

/**
 * The edits that run one block's rule. The pending update is removed in the transaction of the rule, so it takes effect
 * once, however many workers attempt it.
 */
public final class BlockUpdate {
    /** A chunk's further due updates wait for the next tick, oldest first. */
    public static final int MAX_COUNT_PER_CHUNK_TICK = 1024;

    /** A suspended rule is runnable again after 30 s. */
    private static final int RETRY_DELAY_TICKS = 600;

    private final WorldSettings world;
    private final RuleRegistry rules;
    private final BlockPosition position;
    private final int blockType;
    private final @Nullable Registration<BlockRule> rule;

    BlockUpdate(WorldSettings world, RuleRegistry rules, Chunk chunk, int blockIndex) {
        this.world = world;
        this.rules = rules;
        position = BlockPosition.ofBlockIndex(chunk.getId(), blockIndex);
        blockType = chunk.getBlock(blockIndex);
        rule = rules.findBlockRule(blockType);
    }

    /** Returns 0 if the block has no rule, in which case the edit only removes the update. */
    public int getRuleId() {
        return rule == null ? 0 : rule.ruleId();
    }

    /** Returns the edit that runs the rule. It changes nothing if the block's type has changed or no update is due. */
    public PreparedEdit prepareRun(boolean isIsolated) {
        var resources = new ResourceSet(world, position.getChunkId());
        resources.addChunkWithBlocks(position);
        var origin = new EditOrigin(getRuleId(), null, position, isIsolated);
        return new PreparedEdit(resources, QuotaLedger.NO_PAYER, workingSet -> {
                    var transaction = new InterceptorContext(workingSet, origin);
                    if (transaction.getBlock(position) == blockType
                            && new BlockEvents(workingSet).tryTakeDueUpdate(position)
                            && rule != null) {
                        workingSet.updatedPosition = position;
                        rule.selectForm(isIsolated).updateBlock(position, transaction);
                        workingSet.interceptChanges(origin);
                    }
                })
                .bindTo(rules);
    }

    /** Returns the edit that follows a rejected run. It postpones the update after a fault, and otherwise removes it. */
    public PreparedEdit prepareRejection(boolean isFault, ResourceSet resources) {
        return new PreparedEdit(resources, QuotaLedger.NO_PAYER, workingSet -> {
            var events = new BlockEvents(workingSet);
            if (events.tryTakeDueUpdate(position) && isFault) {
                events.scheduleUpdate(position, RETRY_DELAY_TICKS);
            }
        });
    }
}
