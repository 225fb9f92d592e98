package dev.wildhearth.schematic;

import dev.wildhearth.world.BlockPosition;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.kyori.adventure.nbt.ByteArrayBinaryTag;
import net.kyori.adventure.nbt.CompoundBinaryTag;
import net.kyori.adventure.nbt.ListBinaryTag;

/** The validated contents of a Sponge schematic of version 2 or 3, with the names that the file uses. */
public final class Schematic {
    static final int MAX_SIDE_BLOCKS = 0xFFFF;

    private static final int MAX_PALETTE_INDEX = (1 << 20) - 1;

    final BlockGrid blocks;

    /** The block states that {@link #blocks} uses, by palette index. */
    final SortedMap<Integer, String> palette = new TreeMap<>();

    final List<BlockEntity> blockEntities;
    final int entityCount;

    /** The SHA-256 of the decompressed file. */
    final String contentHash;

    private Schematic(CompoundBinaryTag root, String contentHash) {
        this.contentHash = contentHash;
        CompoundBinaryTag fields =
                Tags.findField(root, "Schematic", CompoundBinaryTag.class).orElse(root);
        int version = readVersion(fields);
        CompoundBinaryTag blockFields =
                version == 2 ? fields : Tags.getField(fields, "Blocks", CompoundBinaryTag.class);
        CompoundBinaryTag paletteFields = Tags.getField(blockFields, "Palette", CompoundBinaryTag.class);
        for (String state : paletteFields.keySet()) {
            int index = Tags.getInteger(paletteFields, state, 0, MAX_PALETTE_INDEX);
            if (palette.put(index, state) != null) {
                throw new SchematicException("the schematic's palette has one index twice: index=" + index);
            }
        }
        int paletteSize = palette.isEmpty() ? 0 : palette.lastKey() + 1;
        blocks = new BlockGrid(
                Tags.getInteger(fields, "Width", 1, MAX_SIDE_BLOCKS),
                Tags.getInteger(fields, "Height", 1, BlockPosition.WORLD_HEIGHT),
                Tags.getInteger(fields, "Length", 1, MAX_SIDE_BLOCKS),
                Tags.getField(blockFields, version == 2 ? "BlockData" : "Data", ByteArrayBinaryTag.class)
                        .value(),
                paletteSize);
        for (int index = 0; index < paletteSize; index++) {
            if (blocks.getBlockCount(index) == 0) {
                palette.remove(index);
            } else if (!palette.containsKey(index)) {
                throw new SchematicException("the schematic uses an index that its palette lacks: index=" + index);
            }
        }
        blockEntities = listBlockEntityTags(Stream.of(fields, blockFields)).stream()
                .map(BlockEntity::readTag)
                .toList();
        validateBlockEntities();
        entityCount = Tags.listCompounds(fields, "Entities").size();
    }

    /** Throws {@link SchematicException} if the file is malformed or too large. */
    public static Schematic readFile(Path file) {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform supports SHA-256", e);
        }
        CompoundBinaryTag root = NbtFile.readFile(file, digest);
        return new Schematic(root, HexFormat.of().formatHex(digest.digest()));
    }

    private static int readVersion(CompoundBinaryTag fields) {
        long version = Tags.findInteger(fields, "Version", Long.MIN_VALUE, Long.MAX_VALUE)
                .orElse(0L);
        if (version != 2 && version != 3) {
            throw new SchematicException("the file is no Sponge schematic of version 2 or 3; convert it with WorldEdit"
                    + " or Amulet: version=" + (version == 0 ? "none" : version));
        }
        return (int) version;
    }

    /**
     * Some writers use the name of version 1, or repeat the list under both names. Any other list of compounds could be
     * containers that would be lost.
     */
    private static List<CompoundBinaryTag> listBlockEntityTags(Stream<CompoundBinaryTag> parents) {
        var lists = new ArrayList<List<CompoundBinaryTag>>();
        parents.forEach(parent -> {
            for (String name : parent.keySet()) {
                if (name.equals("BlockEntities") || name.equals("TileEntities")) {
                    List<CompoundBinaryTag> tags = Tags.listCompounds(parent, name);
                    if (!lists.contains(tags)) {
                        lists.add(tags);
                    }
                } else if (!name.equals("Entities")
                        && parent.get(name) instanceof ListBinaryTag list
                        && list.stream().anyMatch(CompoundBinaryTag.class::isInstance)) {
                    throw new SchematicException(
                            "the schematic has a list that the Sponge format lacks; save it again with WorldEdit"
                                    + " or Amulet: field=" + name.replaceAll("\\p{C}", "?"));
                }
            }
        });
        return lists.stream().flatMap(List::stream).toList();
    }

    private void validateBlockEntities() {
        var positions = new HashSet<List<Integer>>();
        for (BlockEntity entity : blockEntities) {
            if ((entity.x() | entity.y() | entity.z()) < 0
                    || entity.x() >= blocks.width
                    || entity.y() >= blocks.height
                    || entity.z() >= blocks.length) {
                throw new SchematicException("a block entity is outside the schematic: " + entity.formatPosition());
            }
            if (!positions.add(List.of(entity.x(), entity.y(), entity.z()))) {
                throw new SchematicException("two block entities have one position: " + entity.formatPosition());
            }
        }
    }
}
