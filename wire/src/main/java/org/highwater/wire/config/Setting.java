package org.highwater.wire.config;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * One value of a YAML file, which knows where it stands so that every complaint can say so.
 *
 * @param node null if the file does not have it
 * @param mark its position, or that of the nearest enclosing value
 */
public record Setting(Path file, String path, @Nullable Node node, Mark mark) {
  public static Setting read(Path file) {
    try (Reader reader = Files.newBufferedReader(file)) {
      Node root = new Yaml().compose(reader);
      if (root == null) {
        throw new ConfigException(file + ":1:1: the file is empty");
      }
      return new Setting(file, "", root, root.getStartMark());
    } catch (MarkedYAMLException e) {
      throw new Setting(file, "", null, e.getProblemMark()).wrong(e.getProblem());
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file");
    } catch (IOException | YAMLException e) {
      throw new ConfigException(file + ": cannot be read: " + oneLine(e.toString()));
    }
  }

  /** Values that are in no file yet. Complaints begin with the name. */
  public static Setting of(String name, Map<String, Object> values) {
    Node root = new Yaml().represent(values);
    return new Setting(Path.of(name), "", root, root.getStartMark());
  }

  public boolean isPresent() {
    return node != null && !node.getTag().equals(Tag.NULL);
  }

  /** Refuses any other key, and any key that is given twice. */
  public Setting allowing(String... keys) {
    Set<String> seen = new HashSet<>();
    for (NodeTuple entry : entries()) {
      Setting key = new Setting(file, path, entry.getKeyNode(), entry.getKeyNode().getStartMark());
      if (!List.of(keys).contains(key.text())) {
        throw key.wrong("unknown key \"" + key.text() + "\"; known: " + String.join(", ", keys));
      }
      if (!seen.add(key.text())) {
        throw key.wrong("\"" + key.text() + "\" is given twice");
      }
    }
    return this;
  }

  public Setting get(String key) {
    String inner = path.isEmpty() ? key : path + "." + key;
    for (NodeTuple entry : entries()) {
      if (entry.getKeyNode() instanceof ScalarNode name && name.getValue().equals(key)) {
        return new Setting(file, inner, entry.getValueNode(), entry.getValueNode().getStartMark());
      }
    }
    return new Setting(file, inner, null, mark);
  }

  public boolean isList() {
    return node instanceof SequenceNode;
  }

  public List<Setting> items() {
    if (!(required() instanceof SequenceNode list)) {
      throw wrong("expected a list");
    }
    return list.getValue().stream()
        .map(item -> new Setting(file, path, item, item.getStartMark()))
        .toList();
  }

  @SuppressWarnings("NullAway") // The result is null only if the caller passed null.
  public <T> T or(@Nullable T absent, Function<Setting, T> reader) {
    return isPresent() ? reader.apply(this) : absent;
  }

  public String text() {
    if (!(required() instanceof ScalarNode scalar)) {
      throw wrong("expected a single value");
    }
    return scalar.getValue();
  }

  /** The parser's {@link IllegalArgumentException} becomes a complaint about this value. */
  public <T> T parsed(String expected, Function<String, T> parser) {
    String text = text();
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw wrong("expected " + expected + ", not \"" + text + "\"");
    }
  }

  public boolean flag() {
    if (!text().matches("true|false")) {
      throw wrong("expected true or false, not \"" + text() + "\"");
    }
    return text().equals("true");
  }

  public int integer(int absent, int least) {
    int value = or(absent, self -> parsed("a whole number", Integer::parseInt));
    if (value < least) {
      throw wrong("must be at least " + least);
    }
    return value;
  }

  public double number(double absent, double least) {
    double value = or(absent, self -> parsed("a number", Double::parseDouble));
    if (!(value >= least) || Double.isInfinite(value)) {
      throw wrong("must be at least " + least);
    }
    return value;
  }

  /** Relative to the file that names it. */
  public Path location() {
    return parsed("a path", file.toAbsolutePath()::resolveSibling).normalize();
  }

  public Path readableFile() {
    Path location = location();
    if (!Files.isReadable(location) || Files.isDirectory(location)) {
      throw wrong("cannot read " + location);
    }
    return location;
  }

  public ConfigException wrong(@Nullable String problem) {
    String position = mark == null ? "" : ":" + (mark.getLine() + 1) + ":" + (mark.getColumn() + 1);
    String subject = path.isEmpty() ? "" : path + ": ";
    return new ConfigException(file + position + ": " + subject + oneLine(String.valueOf(problem)));
  }

  private @Nullable Node required() {
    if (!isPresent()) {
      throw wrong("is required");
    }
    return node;
  }

  private List<NodeTuple> entries() {
    if (!isPresent()) {
      return List.of();
    }
    if (!(node instanceof MappingNode mapping)) {
      throw wrong("expected keys with values");
    }
    return mapping.getValue();
  }

  private static String oneLine(String text) {
    return String.valueOf(text).replaceAll("\\s*\\R\\s*", " ");
  }
}
