package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Mutation.SetBlock;
import dev.wildhearth.world.Mutation.SetBlockData;
import dev.wildhearth.world.Mutation.SetBlockUpdate;
import dev.wildhearth.world.Mutation.SetMachine;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A column of 16x16x256 blocks. Blocks are an immutable compressed {@link Terrain} and the changes made since, so a
 * block edit can be applied, stored and sent without loading or recompressing the terrain.
 */
public final class Chunk extends Resource {

    private final SortedIntMap<Machine> machines = new SortedIntMap<>();

    /** By block index, for the machines that have made a step. Allocated with the first step. */
    private @Nullable SortedIntMap<MachineTicks> machineTicks;
    /** By block index. Containers from earlier releases have none. Allocated with the first one. */
    private @Nullable SortedIntMap<ContainerInstallation> installations;

    /** Allocated with the first change. */
    private @Nullable BlockChangeTable blockChanges;

    private @Nullable Terrain terrain;
    private BlockDataTable blockData = BlockDataTable.EMPTY;
    private BlockUpdateQueue blockUpdates = BlockUpdateQueue.EMPTY;
    private EntityTable entities = EntityTable.EMPTY;
    /** The version of the last edit that set a block. */
    long blockVersion;

    Chunk(ResourceId id) {
        super(id);
    }

    public boolean hasTerrain() {
        return terrain != null;
    }

    public Terrain getTerrain() {
        if (terrain == null) {
            throw new IllegalStateException("terrain is not loaded: chunkId=" + getId());
        }
        return terrain;
    }

    /** Loads or, with {@code null}, unloads the terrain that this copy's block changes are relative to. */
    public void setTerrain(@Nullable Terrain newTerrain) {
        terrain = newTerrain;
    }

    /** Takes the terrain and block changes of {@code source}, a copy with equal blocks that is not used afterwards. */
    public void takeBlocks(Chunk source) {
        if (source.blockVersion != blockVersion) {
            throw new IllegalStateException("copies differ: chunkId=%s blockVersion=%d sourceBlockVersion=%d"
                    .formatted(getId(), blockVersion, source.blockVersion));
        }
        terrain = source.getTerrain();
        blockChanges = source.blockChanges;
    }

    /** Merges the block changes into the loaded terrain. No block and no version changes. */
    public void compactBlocks() {
        terrain = getTerrain().withChanges(getBlockChanges());
        blockChanges = null;
    }

    /** Returns a block's type. The terrain must be loaded. */
    public int getBlock(int blockIndex) {
        int changedType = blockChanges == null ? BlockChangeTable.UNCHANGED : blockChanges.getType(blockIndex);
        return changedType != BlockChangeTable.UNCHANGED
                ? changedType
                : getTerrain().getBlock(blockIndex);
    }

    /** Applies only the block changes of {@code delta}, to a copy that gets no delta without any. */
    public void applyBlockChanges(ResourceDelta delta) {
        version = delta.version();
        for (Mutation mutation : delta.mutations()) {
            if (mutation instanceof SetBlock || mutation instanceof Mutation.ReplaceBlocks) {
                apply(mutation);
                blockVersion = version;
            }
        }
    }

    public long getBlockVersion() {
        return blockVersion;
    }

    public int getBlockChangeCount() {
        return blockChanges == null ? 0 : blockChanges.size();
    }

    /** Returns the changes relative to the terrain, each packed by {@link SetBlock#pack}. */
    public int[] getBlockChanges() {
        return blockChanges == null ? new int[0] : blockChanges.packChanges();
    }

    public @Nullable Machine getMachine(int blockIndex) {
        return machines.get(blockIndex);
    }

    /** Returns the machines by ascending block index. The view is valid until the next mutation. */
    public Int2ObjectMap<Machine> getMachines() {
        return machines.asMap();
    }

    /** Returns false if the machine at {@code blockIndex} may have made its step of {@code tick}. */
    public boolean allowsMachineStep(int blockIndex, long tick) {
        return getMachineTicks(blockIndex).allowsStep(tick);
    }

    public @Nullable ContainerInstallation findInstallation(int blockIndex) {
        return installations == null ? null : installations.get(blockIndex);
    }

    List<ContainerInstallation> listInstallations() {
        return installations == null
                ? List.of()
                : List.copyOf(installations.asMap().values());
    }

    void setInstallation(ContainerInstallation installation) {
        if (installations == null) {
            installations = new SortedIntMap<>();
        }
        installations.put(installation.blockIndex(), installation);
    }

    List<MachineTicks.Entry> listMachineTicks() {
        if (machineTicks == null) {
            return List.of();
        }
        var entries = new ArrayList<MachineTicks.Entry>(machineTicks.size());
        for (int index = 0; index < machineTicks.size(); index++) {
            entries.addAll(requireNonNull(machineTicks.getValueAt(index)).listEntries());
        }
        return entries;
    }

    void addMachineTicks(MachineTicks.Entry entry) {
        setMachineTicks(getMachineTicks(entry.blockIndex()).withEntry(entry));
    }

    private void setMachineTicks(MachineTicks ticks) {
        if (machineTicks == null) {
            machineTicks = new SortedIntMap<>();
        }
        machineTicks.put(ticks.blockIndex(), ticks);
    }

    /** The result is valid until the next mutation. */
    public BlockDataTable getBlockData() {
        return blockData;
    }

    /** The result is valid until the next mutation. */
    public BlockUpdateQueue getBlockUpdates() {
        return blockUpdates;
    }

    /** The result is valid until the next mutation. */
    public EntityTable getEntities() {
        return entities;
    }

    @Override
    public long estimateHeapBytes() {
        long terrainBytes = terrain == null ? 0 : terrain.estimateHeapBytes();
        return super.estimateHeapBytes()
                + (blockChanges == null ? 0 : blockChanges.estimateHeapBytes())
                + blockUpdates.estimateHeapBytes()
                + terrainBytes;
    }

    @Override
    public void apply(Mutation mutation) {
        switch (mutation) {
            case SetBlock(int blockIndex, int blockType) -> setBlock(blockIndex, blockType);
            case SetMachine(int blockIndex, Optional<Machine> machine) -> setMachine(blockIndex, machine.orElse(null));
            case SetBlockData change -> setBlockData(change);
            case SetBlockUpdate change -> setBlockUpdate(change);
            case Mutation.RecordMachineStep(int blockIndex, long tick) -> recordMachineStep(blockIndex, tick);
            case Mutation.RecordInstallation(int blockIndex, long playerId) ->
                setInstallation(new ContainerInstallation(blockIndex, version + 1, playerId));
            case Mutation.OfEntity change -> applyEntityMutation(change);
            case Mutation.ReplaceBlocks replacement -> {
                terrain = Terrain.wrap(replacement.terrain());
                blockChanges = null;
            }
            default -> super.apply(mutation);
        }
    }

    @Override
    public void advanceVersion(List<Mutation> appliedMutations) {
        super.advanceVersion(appliedMutations);
        for (Mutation mutation : appliedMutations) {
            if (mutation instanceof SetBlock || mutation instanceof Mutation.ReplaceBlocks) {
                blockVersion = version;
            } else if (machineTicks != null
                    && mutation instanceof SetMachine set
                    && getMachine(set.blockIndex()) == null) {
                // Not in setMachine, whose change a rejected run reverts.
                machineTicks.put(set.blockIndex(), null);
            } else if (installations != null
                    && mutation instanceof Mutation.SetContainer set
                    && getContainer(set.containerKey()) == null) {
                installations.put(set.containerKey(), null);
            }
        }
    }

    @Override
    public Mutation.Reversible computeInverse(Mutation.Reversible mutation) {
        return switch (mutation) {
            case SetBlock set -> new SetBlock(set.blockIndex(), getBlock(set.blockIndex()));
            case SetMachine set -> new SetMachine(set.blockIndex(), Optional.ofNullable(getMachine(set.blockIndex())));
            case SetBlockData set ->
                new SetBlockData(set.blockIndex(), set.key(), blockData.getValue(set.blockIndex(), set.key()));
            case SetBlockUpdate set -> new SetBlockUpdate(set.blockIndex(), blockUpdates.getDueTick(set.blockIndex()));
            case Mutation.OfEntity change -> entities.computeInverse(change);
            default -> super.computeInverse(mutation);
        };
    }

    /** Replaces the block changes with {@code changes}, each packed by {@link SetBlock#pack}. */
    void restoreBlockChanges(long[] changes) {
        blockChanges = changes.length == 0 ? null : new BlockChangeTable(changes.length);
        for (long change : changes) {
            setBlock((char) change, (int) change >>> 16);
        }
    }

    private void setBlock(int blockIndex, int blockType) {
        if (blockChanges == null) {
            blockChanges = new BlockChangeTable();
        }
        blockChanges.setType(blockIndex, blockType);
    }

    private void setMachine(int blockIndex, @Nullable Machine machine) {
        Machine previousMachine = machines.put(blockIndex, machine);
        contentBytes += computeMachineBytes(machine) - computeMachineBytes(previousMachine);
    }

    private MachineTicks getMachineTicks(int blockIndex) {
        MachineTicks ticks = machineTicks == null ? null : machineTicks.get(blockIndex);
        return ticks == null ? MachineTicks.createInitial(blockIndex) : ticks;
    }

    private void recordMachineStep(int blockIndex, long tick) {
        Machine machine = getMachine(blockIndex);
        if (machine != null) {
            setMachineTicks(getMachineTicks(blockIndex)
                    .withStep(tick, machine.schedule().periodTicks()));
        }
    }

    private void setBlockData(SetBlockData change) {
        if (blockData.isEmpty()) {
            blockData = new BlockDataTable();
        }
        contentBytes += blockData.applyChange(change);
    }

    private void setBlockUpdate(SetBlockUpdate change) {
        BlockUpdateQueue updates = blockUpdates.isEmpty() ? new BlockUpdateQueue() : blockUpdates;
        updates.applyChange(change);
        blockUpdates = updates.isEmpty() ? BlockUpdateQueue.EMPTY : updates;
    }

    private void applyEntityMutation(Mutation.OfEntity change) {
        if (entities.isUnused()) {
            entities = new EntityTable();
        }
        contentBytes += entities.applyMutation(change);
    }

    private static int computeMachineBytes(@Nullable Machine machine) {
        return machine == null
                ? 0
                : 2 * ENTRY_OVERHEAD_BYTES + machine.label().length() + machine.configuration().length;
    }
}
