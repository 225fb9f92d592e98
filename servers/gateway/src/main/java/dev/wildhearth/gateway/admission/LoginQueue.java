package dev.wildhearth.gateway.admission;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the logins in progress, and finishes them before it starts more. Work starts in this order:
 *
 * <ol>
 *   <li>the logins of players who resume, with their nearest chunks;
 *   <li>the rest of those players' views;
 *   <li>the logins of new players, with their whole views, within the {@link AdmissionLimit}.
 * </ol>
 */
public final class LoginQueue {
    /** One connection's side of its ticket. A callback may call the ticket. */
    public interface Listener {
        /** The login may start. */
        void onAdmitted();

        /** The login still waits. The first position is 1. */
        void onPosition(int position);

        /** The ticket is closed, because a later connection of its client, or one that resumes, has replaced it. */
        void onEvicted(String reason);

        /** The ticket is closed, because another client of its player has replaced it. */
        void onSuperseded();

        /** The view's distant chunks may be loaded. */
        void onViewAdmitted();
    }

    /** A login takes a few round trips and little work, so this many keep the workers busy. */
    static final int MAX_RESUMING_COUNT = 128;

    static final int MIN_LOADING_COUNT = 64;

    /** Unlike logins of new players, the views of those who resume proceed under any load, but they yield to edits. */
    private static final int LOADING_COUNT_WHILE_EDITS_QUEUE = 8;

    /** A step that takes longer waits for a slow client or a failed server, so it no longer counts as in progress. */
    static final Duration STEP_TIMEOUT = Duration.ofSeconds(2);

    static final Duration MAX_VIEW_DEFERRAL = Duration.ofSeconds(10);

    /** A shorter wait is not reported, and so needs no second hello. */
    private static final long FIRST_REPORT_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** Random, so that the writes to a wave of players spread out. The protocol promises at most 5 s. */
    private static final long MIN_REPORT_INTERVAL_NANOS =
            Duration.ofMillis(3500).toNanos();

    private static final long MAX_REPORT_INTERVAL_NANOS =
            Duration.ofMillis(4500).toNanos();

    private enum Stage {
        WAITING_TO_RESUME,
        RESUMING,
        WAITING_FOR_VIEW,
        WAITING_AS_NEW,
        LOADING,
        /** The ticket is new or closed, or its step has timed out. */
        UNCOUNTED
    }

    /** One connection's progress, from its verified hello until its view is complete. */
    public final class Ticket {
        private final long playerId;
        private final LoginClient client;
        private final Listener listener;
        private boolean isResuming;
        private Stage stage = Stage.UNCOUNTED;
        private long stageStartNanos;
        private long nextReportNanos;

        private Ticket(long playerId, LoginClient client, boolean isResuming, Listener listener) {
            this.playerId = playerId;
            this.client = client;
            this.isResuming = isResuming;
            this.listener = listener;
        }

        public boolean isResuming() {
            return isResuming;
        }

        /** Starts the wait, which may end during the call. */
        public void enqueue() {
            Ticket earlier = waitingPlayers.findElement(playerId);
            if (earlier != null && !isResuming) {
                if (earlier.client.isSameInstance(client)) {
                    earlier.evict("another connection of this client waits to log in");
                } else {
                    earlier.setStage(Stage.UNCOUNTED);
                    earlier.listener.onSuperseded();
                }
            }
            setStage(isResuming ? Stage.WAITING_TO_RESUME : Stage.WAITING_AS_NEW);
            admitTickets();
        }

        /**
         * Withdraws the priority of an admitted login. Returns true if a new player's would be admitted too. Otherwise
         * {@link #enqueue} or {@link #close} must follow.
         */
        public boolean tryContinueAsNew() {
            isResuming = false;
            boolean isAdmitted = waitingPlayers.getSize() == 0 && hasCapacityForNewPlayer();
            if (isAdmitted) {
                limit.chargeAdmission();
            }
            setStage(isAdmitted ? Stage.LOADING : Stage.UNCOUNTED);
            return isAdmitted;
        }

        /** Reports the welcome. {@link Listener#onViewAdmitted} follows, possibly during the call. */
        public void completeLogin() {
            waitingPlayers.forgetPlayer(playerId);
            if (isResuming) {
                setStage(Stage.WAITING_FOR_VIEW);
                admitTickets();
            } else {
                listener.onViewAdmitted();
            }
        }

        /** Lets the player skip the queue of {@code target}, to which the login is redirected. */
        public void transferTo(NodeId target) {
            waitingPlayers.forgetPlayer(playerId);
            limit.refundAdmission();
            transfers.sendTransfer(target, playerId);
        }

        /** Reports that the view is complete, or that the connection has ended. It may be called again. */
        public void close() {
            setStage(Stage.UNCOUNTED);
            // The caller may be writing a frame.
            loop.execute(LoginQueue.this::admitTickets);
        }

        private void evict(String reason) {
            setStage(Stage.UNCOUNTED);
            listener.onEvicted(reason);
        }

        private void admit(Stage nextStage) {
            waitHistogram.recordNanos(loop.getMonotonicNanos() - stageStartNanos);
            setStage(nextStage);
            listener.onAdmitted();
        }

        private void setStage(Stage newStage) {
            long nowNanos = loop.getMonotonicNanos();
            SequencedSet<Ticket> oldSet = findSet(stage);
            if (oldSet != null) {
                oldSet.remove(this);
            } else if (stage == Stage.WAITING_AS_NEW) {
                waitingPlayers.removeElement(playerId, nowNanos);
            }
            SequencedSet<Ticket> newSet = findSet(newStage);
            if (newSet != null) {
                newSet.add(this);
            } else if (newStage == Stage.WAITING_AS_NEW) {
                waitingPlayers.addElement(playerId, this, nowNanos);
            }
            stage = newStage;
            stageStartNanos = nowNanos;
            nextReportNanos = nowNanos + FIRST_REPORT_DELAY_NANOS;
        }
    }

    private final EventLoop loop;
    private final RandomGenerator random;
    private final AdmissionLimit limit;
    private final AdmissionTransfers transfers;
    private final WaitingList<Ticket> waitingPlayers = new WaitingList<>();

    /** Each is in the order of {@code stageStartNanos}. */
    private final SequencedSet<Ticket> waitingResumptions = new LinkedHashSet<>();

    private final SequencedSet<Ticket> resumptions = new LinkedHashSet<>();
    private final SequencedSet<Ticket> waitingViews = new LinkedHashSet<>();
    private final SequencedSet<Ticket> loads = new LinkedHashSet<>();
    private final Metrics.Gauge newGauge;
    private final Metrics.Gauge resumingGauge;
    private final Metrics.Gauge progressGauge;
    private final Metrics.Histogram waitHistogram;
    private boolean isAdmitting;

    public LoginQueue(NodeContext context, AdmissionLimit limit) {
        loop = context.loop();
        random = context.random();
        this.limit = limit;
        transfers = new AdmissionTransfers(
                context, playerId -> waitingPlayers.givePriority(playerId, loop.getMonotonicNanos()));
        Metrics metrics = context.metrics();
        String help = "Connections that wait in the login queue";
        newGauge = metrics.getGauge("gateway_waiting_logins", help, "kind", "new");
        resumingGauge = metrics.getGauge("gateway_waiting_logins", help, "kind", "resuming");
        progressGauge = metrics.getGauge("gateway_logins_in_progress", "Admitted logins whose views are incomplete");
        waitHistogram =
                metrics.getHistogram("gateway_login_wait_seconds", "Time that a connection waited for admission");
        loop.scheduleRepeating(AdmissionLimit.UPDATE_PERIOD, this::reviewTickets);
    }

    /** The caller must verify {@code isResuming} after the admission; see {@link Ticket#tryContinueAsNew}. */
    public Ticket createTicket(long playerId, LoginClient client, boolean isResuming, Listener listener) {
        return new Ticket(playerId, client, isResuming, listener);
    }

    public int getWaitingCount() {
        return waitingResumptions.size() + waitingPlayers.getSize();
    }

    /** Returns the client that waits as a new player with {@code playerId}, or null. */
    public @Nullable LoginClient findWaitingClient(long playerId) {
        Ticket ticket = waitingPlayers.findElement(playerId);
        return ticket == null ? null : ticket.client;
    }

    /** Evicts the new player who would be admitted last, if there is any. */
    public void evictLastPlayer(String reason) {
        if (waitingPlayers.getSize() > 0) {
            waitingPlayers.getLast().evict(reason);
        }
    }

    private @Nullable SequencedSet<Ticket> findSet(Stage stage) {
        return switch (stage) {
            case WAITING_TO_RESUME -> waitingResumptions;
            case RESUMING -> resumptions;
            case WAITING_FOR_VIEW -> waitingViews;
            case LOADING -> loads;
            case WAITING_AS_NEW, UNCOUNTED -> null;
        };
    }

    private void admitTickets() {
        if (isAdmitting) {
            return;
        }
        isAdmitting = true;
        while (tryAdmitTicket()) {}
        isAdmitting = false;
    }

    private boolean tryAdmitTicket() {
        if (!waitingResumptions.isEmpty() && resumptions.size() < MAX_RESUMING_COUNT) {
            waitingResumptions.getFirst().admit(Stage.RESUMING);
        } else if (!waitingViews.isEmpty() && hasCapacityForView()) {
            Ticket ticket = waitingViews.getFirst();
            ticket.setStage(Stage.LOADING);
            ticket.listener.onViewAdmitted();
        } else if (waitingPlayers.getSize() > 0 && hasCapacityForNewPlayer()) {
            limit.chargeAdmission();
            waitingPlayers.getFirst().admit(Stage.LOADING);
        } else {
            return false;
        }
        return true;
    }

    private boolean hasCapacityForView() {
        boolean isOverdue = hasExpiredTicket(waitingViews, MAX_VIEW_DEFERRAL);
        if (!isOverdue && !waitingResumptions.isEmpty()) {
            return false;
        }
        return loads.size()
                < (limit.areEditsQueued()
                        ? LOADING_COUNT_WHILE_EDITS_QUEUE
                        : Math.max(MIN_LOADING_COUNT, limit.getLimit()));
    }

    private boolean hasCapacityForNewPlayer() {
        return waitingResumptions.isEmpty() && waitingViews.isEmpty() && limit.allowsAdmission(loads.size());
    }

    private boolean hasExpiredTicket(SequencedSet<Ticket> tickets, Duration timeout) {
        return !tickets.isEmpty() && loop.getMonotonicNanos() - tickets.getFirst().stageStartNanos >= timeout.toNanos();
    }

    private void reviewTickets() {
        limit.updateLimit(waitingPlayers.getSize() > 0, !waitingViews.isEmpty());
        for (SequencedSet<Ticket> tickets : List.of(resumptions, loads)) {
            while (hasExpiredTicket(tickets, STEP_TIMEOUT)) {
                tickets.getFirst().setStage(Stage.UNCOUNTED);
            }
        }
        admitTickets();
        reportPositions();
        newGauge.set(waitingPlayers.getSize());
        resumingGauge.set(waitingResumptions.size());
        progressGauge.set(resumptions.size() + waitingViews.size() + loads.size());
    }

    /** A new player's position does not count those who resume, so that it seldom rises. */
    private void reportPositions() {
        var reports = new ArrayList<Runnable>();
        long nowNanos = loop.getMonotonicNanos();
        for (Collection<Ticket> tickets : List.of(waitingResumptions, waitingPlayers.getElements())) {
            int count = 0;
            for (Ticket ticket : tickets) {
                int position = ++count;
                if (nowNanos >= ticket.nextReportNanos) {
                    ticket.nextReportNanos =
                            nowNanos + random.nextLong(MIN_REPORT_INTERVAL_NANOS, MAX_REPORT_INTERVAL_NANOS);
                    reports.add(() -> ticket.listener.onPosition(position));
                }
            }
        }
        // A listener may close its ticket.
        reports.forEach(Runnable::run);
    }
}
