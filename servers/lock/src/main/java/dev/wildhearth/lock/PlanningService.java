package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.lock.planner.ClusterPlanner;
import dev.wildhearth.lock.planner.PlacementChange;
import dev.wildhearth.lock.planner.PlanInput;
import dev.wildhearth.lock.planner.PlanInputQueue;
import dev.wildhearth.lock.planner.Regions;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.SlowNodes;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link ClusterPlanner} of one leadership term on the replica's planner thread, so that no plan delays a grant.
 * At most one task runs at a time. Every plan is proposed once and in order, unless the term has ended.
 */
final class PlanningService implements LockState.Observer {
    private record BusiestAreasQuery(int limit, Consumer<LockAdminProtocol.BusiestAreas> onResult) {}

    private final ReplicaContext context;
    private final PlanInputQueue inputs = new PlanInputQueue();

    private final Supplier<ClusterPlanner> plannerFactory;

    /** Only tasks use it. The first one creates it, because indexing the overrides would prolong a failover. */
    private @Nullable ClusterPlanner planner;

    private Map<AreaId, Integer> revocationCounts = new HashMap<>();
    private final List<BusiestAreasQuery> queries = new ArrayList<>();

    /** The latest proposal, which can be ahead of the replicated state. */
    private Regions regions;

    private int initialShare = Shares.FULL;
    private boolean isBacklogShared;
    private boolean isTaskRunning;
    private boolean isClosed;

    PlanningService(ReplicaContext context) {
        this.context = context;
        PlacementTable table = context.state().placement;
        List<AreaOverride> overrides = table.getOverrides();
        Regions initialRegions = table.getRegions();
        long startNanos = context.getMonotonicNanos();
        regions = initialRegions;
        plannerFactory = () -> new ClusterPlanner(
                context.settings().placement(), context.world().sideChunks(), overrides, initialRegions, startNanos);
    }

    void recordInput(PlanInput input) {
        inputs.addInput(input);
    }

    /** Returns the share with which a new session starts, as of the latest plan. */
    int getInitialShare() {
        return initialShare;
    }

    boolean isBacklogShared() {
        return isBacklogShared;
    }

    /** Calls {@code onResult} after the next plan, or never if the term ends first. */
    void requestBusiestAreas(int limit, Consumer<LockAdminProtocol.BusiestAreas> onResult) {
        queries.add(new BusiestAreasQuery(Math.max(limit, 0), onResult));
    }

    /** Passes the planner's copy of the overrides to {@code onResult}, after the running task. */
    void requestOverrides(Consumer<List<AreaOverride>> onResult) {
        context.plannerExecutor().submit(() -> getPlanner().listOverrides(), onResult);
    }

    /** Starts a plan, unless the previous one is unfinished. */
    void startPlan() {
        if (isTaskRunning) {
            return;
        }
        List<BusiestAreasQuery> answeredQueries = List.copyOf(queries);
        queries.clear();
        ClusterPlanner.Request request = takeRequest(answeredQueries.stream()
                .mapToInt(BusiestAreasQuery::limit)
                .max()
                .orElse(0));
        if (regions.workerRegions().isEmpty()) {
            // A new world gets its regions before its first session. It has no load to plan for.
            finishPlan(getPlanner().createPlan(request), answeredQueries);
            return;
        }
        isTaskRunning = true;
        context.plannerExecutor()
                .submit(() -> getPlanner().createPlan(request), plan -> finishPlan(plan, answeredQueries));
    }

    /** Discards the running task's plan. This replica's next term starts from overrides that lack it. */
    void close() {
        isClosed = true;
    }

    @Override
    public void onRevocationRequested(ResourceId resourceId) {
        if (resourceId.isChunk()) {
            revocationCounts.merge(AreaId.ofChunk(resourceId), 1, Integer::sum);
        }
    }

    private ClusterPlanner getPlanner() {
        if (planner == null) {
            planner = plannerFactory.get();
        }
        return planner;
    }

    private ClusterPlanner.Request takeRequest(int busiestAreaLimit) {
        NodeContext node = context.node();
        var request = new ClusterPlanner.Request(
                inputs.takeInputs(),
                revocationCounts,
                context.state().sessions.getPlacements(),
                node.topology().getNodes(Role.WORKER),
                node.topology().getNodes(Role.GATEWAY),
                node.slowNodes().getVerdicts().stream()
                        .map(SlowNodes.Verdict::nodeId)
                        .collect(Collectors.toUnmodifiableSet()),
                busiestAreaLimit,
                context.getMonotonicNanos());
        revocationCounts = new HashMap<>();
        return request;
    }

    private void finishPlan(ClusterPlanner.Plan plan, List<BusiestAreasQuery> answeredQueries) {
        isTaskRunning = false;
        if (isClosed) {
            return;
        }
        initialShare = plan.initialShare();
        isBacklogShared = plan.isBacklogShared();
        if (!plan.change().equals(PlacementChange.EMPTY)) {
            context.proposeCommand(new LockCommand.ChangePlacement(plan.change()));
        }
        if (!plan.regions().equals(regions)) {
            regions = plan.regions();
            context.proposeCommand(new LockCommand.ChangeRegions(regions));
        }
        answeredQueries.forEach(query -> query.onResult().accept(limitAreas(plan.busiestAreas(), query.limit())));
    }

    private static LockAdminProtocol.BusiestAreas limitAreas(LockAdminProtocol.BusiestAreas areas, int limit) {
        return new LockAdminProtocol.BusiestAreas(
                areas.hottest().stream().limit(limit).toList(),
                areas.mostContended().stream().limit(limit).toList());
    }
}
