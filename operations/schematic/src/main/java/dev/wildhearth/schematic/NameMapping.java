package dev.wildhearth.schematic;

import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemDefinition;
import dev.wildhearth.world.NaturalBlocks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Translates between the block and item names of a schematic and the types of the deployed game. Immutable. */
public final class NameMapping {
    /** A name, and the properties in its square brackets. */
    private record State(String name, Set<String> properties) {
        static State parse(String text) {
            String[] parts = text.toLowerCase(Locale.ROOT).replace(" ", "").split("[\\[\\],]+", -1);
            return new State(
                    parts[0].contains(":") ? parts[0] : "minecraft:" + parts[0],
                    Stream.of(parts).skip(1).filter(part -> !part.isEmpty()).collect(Collectors.toSet()));
        }

        String format() {
            return properties.isEmpty()
                    ? name
                    : properties.stream().sorted().collect(Collectors.joining(",", name + "[", "]"));
        }
    }

    private record Entry(State source, int type) {}

    private static final String NAMESPACE = "wildhearth:";
    private static final Pattern NUMBERED_TYPE = Pattern.compile("(?:type/)?([1-9]\\d{0,9})");
    private static final List<String> CHEST_NAMES = List.of("chest", "shared_chest", "reinforced_chest");

    /** Minecraft's counterparts of the built-in content. An export uses the first name of each type. */
    private static final String DEFAULT_MAPPING = """
            air air
            cave_air air
            void_air air
            stone stone
            dirt dirt
            grass_block grass
            sand sand
            gravel gravel
            granite granite
            deepslate slate
            oak_log log
            oak_leaves leaves
            snow_block snow
            coal_ore coal_ore
            copper_ore copper_ore
            iron_ore iron_ore
            gold_ore gold_ore
            diamond_ore diamond_ore
            cobblestone rubble
            oak_planks planks
            bricks bricks
            chest shared_chest
            tnt explosive
            water water
            bedrock bedrock
            iron_ingot iron_ingot
            """;

    private final GameContent content;

    /** By name, in the order of the mapping file and then of the defaults. */
    private final Map<String, List<Entry>> entriesByName = new LinkedHashMap<>();

    public NameMapping(GameContent content, Optional<Path> mappingFile) {
        this.content = content;
        var typesBySource = new HashMap<State, Integer>();
        for (MappingFile.Line line : mappingFile.map(MappingFile::readLines).orElse(List.of())) {
            int type = findTarget(line.target())
                    .orElseThrow(() -> new SchematicException(
                            "the game has no block or item with the mapping's target name: %s target=%s"
                                    .formatted(line.location(), line.target())));
            var source = State.parse(line.source());
            if (typesBySource.computeIfAbsent(source, _ -> type) != type) {
                throw new SchematicException("the mapping gives one name two targets: %s source=%s"
                        .formatted(line.location(), line.source()));
            }
            addEntry(source, type);
        }
        for (MappingFile.Line line : MappingFile.parseLines(DEFAULT_MAPPING, "defaults")) {
            findTarget(line.target()).ifPresent(type -> addEntry(State.parse(line.source()), type));
        }
    }

    /** Returns {@code text} in the form that a mapping file needs: with its namespace, and without properties. */
    static String getBaseName(String text) {
        return State.parse(text).name();
    }

    /** Returns the type of a block state or an item name. Of the matching entries, that with the most properties wins. */
    OptionalInt findType(String text) {
        var state = State.parse(text);
        return entriesByName.getOrDefault(state.name(), List.of()).stream()
                .filter(entry -> state.properties().containsAll(entry.source().properties()))
                .min(Comparator.comparingInt(
                        entry -> -entry.source().properties().size()))
                .map(entry -> OptionalInt.of(entry.type()))
                .orElseGet(() -> findTarget(state.name()));
    }

    /** Returns a name for which {@link #findType} returns {@code type}. Only a block's may have properties. */
    String selectName(int type, boolean isBlock) {
        Stream<String> mappedNames = entriesByName.values().stream()
                .flatMap(List::stream)
                .filter(entry -> entry.type() == type
                        && (isBlock || entry.source().properties().isEmpty()))
                .map(entry -> entry.source().format());
        Stream<String> ownNames = content.findName(type).stream().flatMap(name -> Stream.of(name, NAMESPACE + name));
        Stream<String> fallbackNames = Stream.of(NAMESPACE + (type == NaturalBlocks.AIR ? "air" : "type/" + type));
        return Stream.of(
                        // Mapping a block to air omits it, so it is no name for air.
                        type == NaturalBlocks.AIR ? Stream.of("minecraft:air") : mappedNames,
                        ownNames.filter(name -> name.contains(":")),
                        fallbackNames)
                .flatMap(names -> names)
                .filter(name -> findType(name).equals(OptionalInt.of(type)))
                .findFirst()
                .orElseThrow(() -> new SchematicException("the mapping leaves no name for a type: type=" + type));
    }

    boolean isBlockType(int type) {
        return type <= BlockDefinition.MAX_TYPE
                && content.getItems().stream().mapToInt(ItemDefinition::type).noneMatch(item -> item == type);
    }

    /** Returns, by block type, whether such a block has a container even if the file lists none. */
    boolean[] createChestTable() {
        boolean[] isChest = new boolean[BlockDefinition.MAX_TYPE + 1];
        content.getBlocks().forEach(block -> isChest[block.type()] = CHEST_NAMES.contains(block.name()));
        return isChest;
    }

    /** Returns the type of a block that the game, and not a file, calls {@code name}. */
    int getBlockType(String name) {
        return findTarget(name.toLowerCase(Locale.ROOT)).stream()
                .filter(type -> type != NaturalBlocks.AIR && isBlockType(type))
                .findFirst()
                .orElseThrow(() -> new SchematicException("the game has no such block: name=" + name));
    }

    String formatType(int type) {
        return type == NaturalBlocks.AIR ? "air" : content.findName(type).orElse(String.valueOf(type));
    }

    private void addEntry(State source, int type) {
        entriesByName.computeIfAbsent(source.name(), _ -> new ArrayList<>()).add(new Entry(source, type));
    }

    /** Resolves a name of the game, with or without {@link #NAMESPACE}, or a type's number. */
    private OptionalInt findTarget(String text) {
        String name = text.startsWith(NAMESPACE) ? text.substring(NAMESPACE.length()) : text;
        for (OptionalInt type : List.of(content.findType(text), content.findType(name))) {
            if (type.isPresent()) {
                return type;
            }
        }
        if (name.equals("air") || text.equals("minecraft:air")) {
            return OptionalInt.of(NaturalBlocks.AIR);
        }
        Matcher number = NUMBERED_TYPE.matcher(name);
        return number.matches() && Long.parseLong(number.group(1)) <= Integer.MAX_VALUE
                ? OptionalInt.of(Integer.parseInt(number.group(1)))
                : OptionalInt.empty();
    }
}
