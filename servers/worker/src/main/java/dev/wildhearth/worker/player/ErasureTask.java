package dev.wildhearth.worker.player;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.engine.ErasureEdit;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.scheduling.Refusals;
import dev.wildhearth.worker.scheduling.RuleRunner;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The erasure of a player, or its preview. */
final class ErasureTask extends PlayerTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(ErasureTask.class);

    private final RuleRunner rules;
    private final ErasureEdit erasure;

    ErasureTask(Context context, RuleRunner rules, PlayerRequest.Erase request, GatewayConnection gateway) {
        super(context, request, gateway);
        this.rules = rules;
        erasure = new ErasureEdit(context.worker().engine(), request.playerId(), request.isPreview());
    }

    @Override
    public ResourceSet getResources() {
        return erasure.getEdit().getResources();
    }

    @Override
    protected Object createFailureKey() {
        return List.of(ErasureTask.class, getPlayerId());
    }

    @Override
    protected boolean tryExecute() {
        ResourceId anchorChunk =
                getPlayerRecord().getPosition().map(BlockPosition::getChunkId).orElse(ResourceId.ofChunk(0, 0));
        switch (rules.executeEdit(erasure.getEdit(), anchorChunk)) {
            case ExecutionResult.Applied applied -> {
                erasure.completeChanges(applied.changes());
                output = applied.output();
                commitAsStep(
                        applied.changes(),
                        ResourceDelta.Cause.ERASURE_RULE_ID,
                        _ -> new PlayerReply.Erased(requestId, List.of()));
            }
            case ExecutionResult.Rejected rejected -> {
                return tryReportRejection(rejected.reason());
            }
            case ExecutionResult.Deferred() -> onAborted();
            case ExecutionResult.Incomplete() -> {
                return false;
            }
        }
        return true;
    }

    /** The client repeats the request after any refusal of the scheduler, until its timeout. */
    @Override
    protected boolean tryRefuse(Outcome outcome) {
        if (!Refusals.isUnavailability(outcome)) {
            LOGGER.warn("an erasure was refused: playerId={} reason={}", getPlayerId(), outcome.reason());
        }
        return false;
    }

    /** Returns false if the erasure continues without a logout rule. */
    private boolean tryReportRejection(String reason) {
        int ruleId = erasure.getFailedRuleId();
        if (erasure.trySkipLogoutRule()) {
            LOGGER.warn(
                    "a logout rule has failed, and is skipped: playerId={} ruleId={} reason={}",
                    getPlayerId(),
                    ruleId,
                    reason);
            return false;
        }
        PlayerReply reply = erasure.findPluginData()
                .<PlayerReply>map(pluginData -> new PlayerReply.Erased(requestId, pluginData))
                .orElseGet(() -> new PlayerReply.ErasureRefused(
                        requestId,
                        "an erase rule has failed, so nothing has changed: rule_id=%d reason=%s"
                                .formatted(ruleId, reason)));
        commitRead(_ -> reply);
        return true;
    }
}
