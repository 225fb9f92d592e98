package dev.wildhearth.runtime.config;

import java.io.StringReader;
import java.io.StringWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;

/** Keeps an operator's comments when a command rewrites a YAML file. */
final class YamlComments {
    private static final Pattern COMMENT = Pattern.compile("(?<!\\S)#.*");

    private YamlComments() {}

    /** Returns the document {@code newText} with the comments of {@code oldText}. Those without a node come last. */
    static String copyComments(String oldText, String newText) {
        List<String> comments = listComments(oldText);
        if (comments.isEmpty()) {
            return newText;
        }
        String mergedText = mergeDocuments(oldText, newText).orElse(newText);
        List<String> attachedComments = listComments(mergedText);
        return comments.stream()
                .filter(comment -> !attachedComments.contains(comment))
                .map(comment -> comment + "\n")
                .collect(Collectors.joining("", mergedText, ""));
    }

    private static List<String> listComments(String text) {
        return COMMENT.matcher(text).results().map(MatchResult::group).toList();
    }

    /** Returns empty if SnakeYAML cannot reproduce the document, as with some comments inside flow collections. */
    private static Optional<String> mergeDocuments(String oldText, String newText) {
        var dumperOptions = new DumperOptions();
        dumperOptions.setProcessComments(true);
        dumperOptions.setSplitLines(false);
        var yaml = new Yaml(new LoaderOptions().setProcessComments(true), dumperOptions);
        try {
            var output = new StringWriter();
            yaml.serialize(
                    mergeNodes(yaml.compose(new StringReader(oldText)), yaml.compose(new StringReader(newText))),
                    output);
            Object expectedDocument = YamlParsers.createParser().load(newText);
            return Optional.of(output.toString())
                    .filter(text ->
                            expectedDocument.equals(YamlParsers.createParser().load(text)));
        } catch (YAMLException _) {
            return Optional.empty();
        }
    }

    /** Returns the contents of {@code newNode}, made of the nodes of {@code oldNode} wherever they correspond. */
    private static Node mergeNodes(Node oldNode, Node newNode) {
        if (oldNode instanceof MappingNode oldMapping && newNode instanceof MappingNode newMapping) {
            mergeChildren(
                    oldMapping.getValue(),
                    newMapping.getValue(),
                    field -> getName(field.getKeyNode()),
                    (oldField, newField) -> new NodeTuple(
                            oldField.getKeyNode(), mergeNodes(oldField.getValueNode(), newField.getValueNode())));
            return oldNode;
        }
        if (oldNode instanceof SequenceNode oldList && newNode instanceof SequenceNode newList) {
            mergeChildren(oldList.getValue(), newList.getValue(), YamlComments::getName, YamlComments::mergeNodes);
            return oldNode;
        }
        return newNode instanceof ScalarNode && getName(oldNode).equals(getName(newNode)) ? oldNode : newNode;
    }

    private static <T> void mergeChildren(
            List<T> children, List<T> newChildren, Function<T, String> naming, BiFunction<T, T, T> merger) {
        var oldChildrenByName = new HashMap<String, T>();
        children.forEach(child -> oldChildrenByName.put(naming.apply(child), child));
        children.clear();
        for (T newChild : newChildren) {
            T oldChild = oldChildrenByName.remove(naming.apply(newChild));
            children.add(oldChild == null ? newChild : merger.apply(oldChild, newChild));
        }
    }

    /** Returns a scalar's value, or the {@code name} field of a mapping. */
    private static String getName(Node node) {
        return switch (node) {
            case ScalarNode scalar -> scalar.getValue();
            case MappingNode mapping ->
                mapping.getValue().stream()
                        .filter(field -> getName(field.getKeyNode()).equals("name"))
                        .map(field -> getName(field.getValueNode()))
                        .findFirst()
                        .orElse("");
            default -> "";
        };
    }
}
