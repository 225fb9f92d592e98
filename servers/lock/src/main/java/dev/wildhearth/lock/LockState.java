package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LeaseEvent;
import dev.wildhearth.cluster.lock.LeaseProtocol;
import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.SessionEndReason;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.Tag;
import dev.wildhearth.consensus.LongTable;
import dev.wildhearth.consensus.decision.DecidingStateMachine;
import dev.wildhearth.consensus.decision.DecisionHash;
import dev.wildhearth.lock.planner.PlacementChange;
import dev.wildhearth.lock.planner.Regions;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** All replicated state of the lock service. It holds no deadline: only a leader measures time. */
final class LockState implements DecidingStateMachine {
    /** Observes applied commands, and must not change the state. */
    interface Observer {
        default void onSessionOpened(Session session) {}

        default void onSessionEnded(SessionId sessionId, SessionEndReason reason) {}

        default void onLeasesGranted(long grantCount) {}

        default void onRevocationRequested(ResourceId resourceId) {}

        /** A release has passed its lease to a waiter. */
        default void onLeaseTransferred(long releasedToken, long grantedToken) {}

        /** The outbox of {@code session} has new batches. */
        default void onOutboxExtended(Session session) {}

        default void onPlacementChanged(PlacementProtocol.Update update) {}

        /** The state lacked {@code witness}, and has been raised past it. */
        default void onWitnessRestored(LockWitness witness) {}

        /** The last callback for {@code command}, whether or not it had an effect. */
        default void onCommandApplied(LockCommand command) {}
    }

    /** Receives every event. It is no {@link Observer}, because a call per observer and event is too slow. */
    interface EventRecorder {
        void recordEvent(long eventNumber, long proposedAtMillis, LeaseEvent event);
    }

    /** The first part of a snapshot. Its tag is the format version. */
    sealed interface SnapshotHeader {}

    /** {@code partCounts} has the number of following parts that belong to each table. The rest hold event batches. */
    @Tag(2)
    record Header(
            long lastEventNumber,
            long placementVersion,
            SessionTable.Image sessions,
            LeaseTable.Image leases,
            List<Integer> partCounts)
            implements SnapshotHeader {}

    @Tag(75)
    record HeaderWithRegions(Header header, Regions regions) implements SnapshotHeader {}

    @Tag(50)
    record HeaderWithRollout(Header header, Regions regions, PluginRollout rollout) implements SnapshotHeader {}

    @Tag(90)
    record HeaderWithHistory(HeaderWithRollout header, List<LockWitness.Incarnation> incarnations)
            implements SnapshotHeader {}

    @Tag(110)
    record HeaderWithWorldTime(HeaderWithHistory header, long worldMillis) implements SnapshotHeader {}

    // A lost history may have continued after its witness, so a restore skips this many values.
    private static final long SKIPPED_SESSION_COUNT = 1 << 10;
    private static final long SKIPPED_TOKEN_COUNT = 1L << 30;
    private static final long SKIPPED_PLACEMENT_VERSION_COUNT = 1 << 20;

    private static final Codec<SnapshotHeader> HEADER_CODEC = Codecs.derive(SnapshotHeader.class);
    private static final Codec<List<LeaseProtocol.EventBatch>> EVENTS_CODEC =
            Codecs.createListCodec(Codecs.derive(LeaseProtocol.EventBatch.class));

    /** Full batches of the longest ids and tokens make a part of 5.3 MiB. */
    private static final int EVENT_BATCHES_PER_PART = 64;

    final SessionTable sessions;
    final LeaseTable leases;
    final PlacementTable placement;

    private final IncarnationHistory history = new IncarnationHistory();
    private final EventRecorder recorder;
    private final List<Observer> observers = new ArrayList<>();

    /** The sessions for which the current command has produced events. */
    private final List<Session> notifiedSessions = new ArrayList<>();

    private PluginRollout rollout = PluginRollout.NONE;
    private long worldMillis;
    private long proposedAtMillis;
    private long lastEventNumber;

    /** The events that the current command has sent to sessions. */
    private DecisionHash decision = new DecisionHash(0);

    LockState(WorldSettings world, EventRecorder recorder) {
        this.recorder = recorder;
        sessions = new SessionTable(world.generation());
        leases = new LeaseTable(sessions, world.getInitialCounter(), new LeaseListener());
        placement = new PlacementTable(sessions, world.getInitialCounter() + 1);
        lastEventNumber = world.getInitialCounter();
    }

    PluginRollout getRollout() {
        return rollout;
    }

    /** Returns the last recorded world time, or 0. */
    long getWorldMillis() {
        return worldMillis;
    }

    LockWitness createWitness() {
        return new LockWitness(
                history.listLatest(),
                sessions.getLastSessionId(),
                leases.getLastToken(),
                placement.getVersion(),
                new LockWitness.Rollout(rollout.number(), rollout.version(), rollout.previousVersion()),
                worldMillis);
    }

    void addObserver(Observer observer) {
        observers.add(observer);
    }

    void removeObserver(Observer observer) {
        observers.remove(observer);
    }

    @Override
    public long getLastDecision() {
        return new DecisionHash(decision.getValue())
                .add(lastEventNumber)
                .add(leases.getLastToken())
                .add(leases.getRowCount())
                .add(placement.getVersion())
                .add(placement.getTable().getRowCount())
                .getValue();
    }

    @Override
    public void apply(byte[] encodedProposal) {
        decision = new DecisionHash(0);
        LockCommand.Proposal proposal = LockCommand.Proposal.CODEC.decode(encodedProposal);
        proposedAtMillis = proposal.proposedAtMillis();
        long previousToken = leases.getLastToken();
        switch (proposal.command()) {
            case LockCommand.OpenSession open -> openSession(open);
            case LockCommand.CloseSession close ->
                sessions.findWorkerSession(close.worker())
                        .filter(session -> session.processId == close.processId())
                        .ifPresent(session -> endSession(session, SessionEndReason.CLOSED));
            case LockCommand.ExpireSession expire ->
                sessions.findSession(expire.sessionId())
                        .ifPresent(session -> endSession(session, SessionEndReason.EXPIRED));
            case LockCommand.RecordSilence silence ->
                sessions.findSession(silence.sessionId())
                        .ifPresent(session -> session.silenceNanos = silence.silenceNanos());
            case LockCommand.RecordRevocationWait wait ->
                sessions.findSession(wait.sessionId()).ifPresent(session -> session.revocationWait = Optional.of(wait));
            case LockCommand.DrainSession drain ->
                sessions.findSession(drain.sessionId()).ifPresent(this::drainSession);
            case LockCommand.ApplyRequests requests ->
                sessions.findSession(requests.sessionId())
                        .ifPresent(session -> applyRequests(session, requests.batch()));
            case LockCommand.ActivatePlugins command -> activatePlugins(command);
            case LockCommand.AcknowledgeRollout command -> acknowledgeRollout(command);
            case LockCommand.StartIncarnation start -> history.startIncarnation(start.id());
            case LockCommand.RestoreWitness restore -> {
                restoreWitness(restore.witness());
                previousToken = leases.getLastToken();
            }
            case LockCommand.RecordWorldTime time -> {
                worldMillis = Math.max(worldMillis, time.worldMillis());
                decision.add(worldMillis);
            }
            case LockCommand.SweepLeases _ -> leases.sweepEndedRows();
            case LockCommand.ChangePlacement command -> changePlacement(command.change());
            case LockCommand.ChangeRegions command -> publishPlacement(placement.applyRegions(command.regions()));
        }
        history.countCommand();
        for (Session session : notifiedSessions) {
            session.outbox.closeBatch();
            observers.forEach(observer -> observer.onOutboxExtended(session));
        }
        notifiedSessions.clear();
        long grantCount = leases.getLastToken() - previousToken;
        observers.forEach(observer -> observer.onLeasesGranted(grantCount));
        observers.forEach(observer -> observer.onCommandApplied(proposal.command()));
    }

    @Override
    public List<Supplier<byte[]>> takeSnapshot() {
        List<List<Supplier<byte[]>>> tableParts =
                getTables().stream().map(LongTable::takeSnapshot).toList();
        var header = new Header(
                lastEventNumber,
                placement.getVersion(),
                sessions.toImage(),
                leases.toImage(),
                tableParts.stream().map(List::size).toList());
        var fullHeader = new HeaderWithWorldTime(
                new HeaderWithHistory(
                        new HeaderWithRollout(header, placement.getRegions(), rollout), history.toImage()),
                worldMillis);
        List<Supplier<byte[]>> parts = new ArrayList<>();
        parts.add(() -> HEADER_CODEC.encode(fullHeader));
        tableParts.forEach(parts::addAll);
        sessions.getSessions().stream()
                .flatMap(session -> session.outbox.streamBatches())
                .gather(Gatherers.windowFixed(EVENT_BATCHES_PER_PART))
                .forEachOrdered(batches -> parts.add(() -> EVENTS_CODEC.encode(batches)));
        return parts;
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        history.restoreImage(List.of());
        worldMillis = 0;
        HeaderWithRollout fullHeader = switch (HEADER_CODEC.decode(parts.getFirst())) {
            case Header released -> new HeaderWithRollout(released, Regions.EMPTY, PluginRollout.NONE);
            case HeaderWithRegions earlier ->
                new HeaderWithRollout(earlier.header(), earlier.regions(), PluginRollout.NONE);
            case HeaderWithRollout earlier -> earlier;
            case HeaderWithHistory earlier -> restoreHistory(earlier);
            case HeaderWithWorldTime current -> {
                worldMillis = current.worldMillis();
                yield restoreHistory(current.header());
            }
        };
        Header header = fullHeader.header();
        Iterator<Integer> partCounts = header.partCounts().iterator();
        int startIndex = 1;
        for (LongTable table : getTables()) {
            int endIndex = startIndex + partCounts.next();
            table.restoreSnapshot(parts.subList(startIndex, endIndex));
            startIndex = endIndex;
        }
        lastEventNumber = header.lastEventNumber();
        rollout = fullHeader.rollout();
        sessions.restoreImage(header.sessions());
        for (byte[] part : parts.subList(startIndex, parts.size())) {
            for (LeaseProtocol.EventBatch batch : EVENTS_CODEC.decode(part)) {
                sessions.findSession(batch.sessionId()).orElseThrow().outbox.restoreBatch(batch);
            }
        }
        leases.restoreImage(header.leases());
        placement.restoreVersion(header.placementVersion(), fullHeader.regions());
    }

    private HeaderWithRollout restoreHistory(HeaderWithHistory header) {
        history.restoreImage(header.incarnations());
        return header.header();
    }

    private List<LongTable> getTables() {
        return Stream.concat(leases.getTables().stream(), Stream.of(placement.getTable()))
                .toList();
    }

    private void openSession(LockCommand.OpenSession command) {
        if (!sessions.hasUnusedId()) {
            return;
        }
        Optional<Session> predecessor = sessions.findWorkerSession(command.worker());
        if (predecessor.isPresent()) {
            if (predecessor.get().processId == command.processId() || !command.isFirstSession()) {
                return;
            }
            endSession(predecessor.get(), SessionEndReason.REPLACED);
        }
        Session session = sessions.openSession(command);
        recordEvent(new LeaseEvent.SessionOpened(session.getId(), command.worker(), command.termMillis()));
        observers.forEach(observer -> observer.onSessionOpened(session));
        changePlacement(PlacementChange.EMPTY);
    }

    private void endSession(Session session, SessionEndReason reason) {
        sessions.removeSession(session);
        rollout = rollout.withoutSession(session.getId());
        recordEvent(new LeaseEvent.SessionEnded(session.getId(), reason));
        observers.forEach(observer -> observer.onSessionEnded(session.getId(), reason));
        leases.transferContendedLeases(session);
        changePlacement(PlacementChange.EMPTY);
    }

    private void restoreWitness(LockWitness witness) {
        if (!history.includesWitness(witness)) {
            leases.setLastToken(Math.max(leases.getLastToken(), witness.lastToken()) + SKIPPED_TOKEN_COUNT);
            List.copyOf(sessions.getSessions()).forEach(session -> endSession(session, SessionEndReason.REPLACED));
            sessions.skipIds(
                    Math.max(0, witness.lastSessionId() - sessions.getLastSessionId()) + SKIPPED_SESSION_COUNT);
            restoreRollout(witness.rollout());
            worldMillis = Math.max(worldMillis, witness.worldMillis());
            placement.restoreVersion(
                    Math.max(placement.getVersion(), witness.placementVersion()) + SKIPPED_PLACEMENT_VERSION_COUNT,
                    placement.getRegions());
            placement.getUpdatesAfter(0).forEach(this::publishPlacement);
            observers.forEach(observer -> observer.onWitnessRestored(witness));
        }
        history.addWitness(witness);
    }

    /** Workers load only a rollout with a higher number than their own, so one that both histories have used is skipped. */
    private void restoreRollout(LockWitness.Rollout lost) {
        if (lost.number() > rollout.number()
                || (lost.number() == rollout.number() && !lost.version().equals(rollout.version()))) {
            rollout = new PluginRollout(
                    Math.max(lost.number(), rollout.number() + 1), lost.version(), lost.previousVersion(), List.of());
        }
    }

    private void activatePlugins(LockCommand.ActivatePlugins command) {
        if (command.number() == rollout.number() + 1) {
            rollout = new PluginRollout(
                    command.number(),
                    command.version(),
                    command.previousVersion(),
                    sessions.getSessions().stream().map(Session::getId).toList());
            changePlacement(PlacementChange.EMPTY);
        }
    }

    private void acknowledgeRollout(LockCommand.AcknowledgeRollout command) {
        if (command.number() == rollout.number() && !rollout.isComplete()) {
            rollout = rollout.withoutSession(command.sessionId());
            if (rollout.isComplete()) {
                changePlacement(PlacementChange.EMPTY);
            }
        }
    }

    private void drainSession(Session session) {
        session.placement = session.placement.toDraining();
        changePlacement(PlacementChange.EMPTY);
    }

    /** Ignores a batch that is not the session's next, which makes a resend harmless. */
    private void applyRequests(Session session, LeaseProtocol.RequestBatch batch) {
        if (batch.number() != session.appliedRequestBatch + 1) {
            return;
        }
        session.appliedRequestBatch++;
        session.outbox.discardThrough(batch.receivedEventBatch());
        leases.prefetchLeases(batch.resourceIds());
        for (int index = 0; index < batch.tokens().length; index++) {
            if (batch.tokens()[index] == LeaseProtocol.ACQUIRE_TOKEN) {
                leases.acquireLease(session, batch.resourceIds()[index]);
            } else {
                leases.releaseLease(session, batch.resourceIds()[index], batch.tokens()[index]);
            }
        }
    }

    private void changePlacement(PlacementChange change) {
        publishPlacement(placement.applyChange(change));
    }

    private void publishPlacement(PlacementProtocol.Update update) {
        observers.forEach(observer -> observer.onPlacementChanged(update.withRollout(rollout)));
    }

    private void recordEvent(LeaseEvent event) {
        recorder.recordEvent(++lastEventNumber, proposedAtMillis, event);
    }

    private final class LeaseListener implements LeaseTable.Listener {
        @Override
        public void onGranted(Session holder, long resourceId, long token, boolean hasWaiters) {
            notifyHolder(
                    holder, hasWaiters ? LeaseProtocol.GRANTED_WITH_WAITERS : LeaseProtocol.GRANTED, resourceId, token);
            recordEvent(new LeaseEvent.Granted(holder.getId(), new ResourceId(resourceId), new FencingToken(token)));
        }

        @Override
        public void onRevocationRequested(Session holder, long resourceId, long token) {
            notifyHolder(holder, LeaseProtocol.REVOCATION_REQUESTED, resourceId, token);
            observers.forEach(observer -> observer.onRevocationRequested(new ResourceId(resourceId)));
        }

        @Override
        public void onReleased(Session holder, long resourceId, long token) {
            recordEvent(new LeaseEvent.Released(holder.getId(), new ResourceId(resourceId), new FencingToken(token)));
        }

        @Override
        public void onTransferred(long releasedToken, long grantedToken) {
            observers.forEach(observer -> observer.onLeaseTransferred(releasedToken, grantedToken));
        }

        private void notifyHolder(Session holder, byte kind, long resourceId, long token) {
            if (!holder.outbox.hasOpenBatch()) {
                notifiedSessions.add(holder);
            }
            holder.outbox.addEvent(kind, resourceId, token);
            decision.add(holder.getId().value()).add(kind).add(resourceId).add(token);
        }
    }
}
