package dev.wildhearth.node.plugin;

import java.util.concurrent.CompletableFuture;

/** Records the first fault of each kind. */
final class RecordingFaultListener implements RuleFaultListener {
    final CompletableFuture<Boolean> isProcessDamaged = new CompletableFuture<>();
    final CompletableFuture<Integer> blockingRuleId = new CompletableFuture<>();

    @Override
    public void onProcessDamaged() {
        isProcessDamaged.complete(true);
    }

    @Override
    public void onEventLoopBlocked(int ruleId) {
        blockingRuleId.complete(ruleId);
    }
}
