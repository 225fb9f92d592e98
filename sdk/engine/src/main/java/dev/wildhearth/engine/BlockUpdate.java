package dev.wildhearth.engine;

import dev.wildhearth.api.BlockRule;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.BlockUpdateQueue;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.NaturalBlocks;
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

    /** Returns 0 if the block has no rule, in which case the edit only postpones the update. */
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
                    if (transaction.getBlock(position) != blockType) {
                        return;
                    }
                    if (rule == null) {
                        // A later version of the plug-ins may have the rule again, but none has a rule for air.
                        skipUpdate(workingSet, blockType != NaturalBlocks.AIR);
                    } else if (new BlockEvents(workingSet).tryReplaceDueUpdate(position, BlockUpdateQueue.NO_TICK)) {
                        workingSet.updatedPosition = position;
                        rule.selectForm(isIsolated).updateBlock(position, transaction);
                        workingSet.blockRuleMutationCount =
                                workingSet.getUndoLog().size();
                        workingSet.interceptChanges(origin);
                    }
                })
                .bindTo(rules);
    }

    /** Returns the edit that follows a rejected run. It postpones the update after a fault, and otherwise removes it. */
    public PreparedEdit prepareRejection(boolean isFault, ResourceSet resources) {
        return new PreparedEdit(resources, QuotaLedger.NO_PAYER, workingSet -> skipUpdate(workingSet, isFault));
    }

    private void skipUpdate(WorkingSet workingSet, boolean isRetried) {
        long newDueTick =
                isRetried ? workingSet.environment.getCurrentTick() + RETRY_DELAY_TICKS : BlockUpdateQueue.NO_TICK;
        var _ = new BlockEvents(workingSet).tryReplaceDueUpdate(position, newDueTick);
    }
}
