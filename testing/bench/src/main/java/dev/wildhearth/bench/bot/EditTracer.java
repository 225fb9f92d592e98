package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.EditTrace;
import java.util.List;

/** Joins the traces in one bot's replies with its own times. The SDK reports each frame before it resolves its edits. */
final class EditTracer {
    private final ShardContext shard;
    private final BotTransport transport;
    private List<EditReply> currentReplies = List.of();

    EditTracer(ShardContext shard, BotTransport transport) {
        this.transport = transport;
        this.shard = shard;
    }

    void applyFrame(ReceivedFrame frame) {
        currentReplies = frame.getOtherFields().getEditRepliesList();
    }

    /** Records the stages of a saved edit, if the servers sampled it. */
    void recordTrace(ScheduledEdit edit, String action, long submitMicros, EditResult result) {
        for (EditReply reply : currentReplies) {
            if (result.isSaved() && reply.hasTrace() && reply.getSequenceNumber() == result.sequenceNumber()) {
                shard.recorder()
                        .recordSample(new Sample.Trace(
                                edit.scheduledMicros(),
                                edit.groupIndex(),
                                action,
                                computeStages(edit, submitMicros, reply.getTrace())));
                if (reply.getTrace().getLeaseWaitMicros() == 0 && !transport.isSlowReader()) {
                    shard.recorder()
                            .recordSample(new Sample.GatewayEdit(
                                    edit.scheduledMicros(),
                                    shard.clock().getMicros() - edit.scheduledMicros(),
                                    transport.getCurrentGatewayIndex()));
                }
            }
        }
    }

    /** Returns the durations in the order of {@link dev.wildhearth.bench.result.EditStage}. */
    private long[] computeStages(ScheduledEdit edit, long submitMicros, EditTrace trace) {
        long workerMicros = (long) trace.getQueueMicros()
                + trace.getLeaseWaitMicros()
                + trace.getBatchMicros()
                + trace.getProbeMicros()
                + trace.getLogMicros();
        return new long[] {
            submitMicros - edit.scheduledMicros(),
            shard.clock().getMicros() - submitMicros - trace.getGatewayMicros(),
            trace.getGatewayMicros() - workerMicros,
            trace.getQueueMicros(),
            trace.getLeaseWaitMicros(),
            trace.getBatchMicros(),
            trace.getProbeMicros(),
            trace.getLogMicros()
        };
    }
}
