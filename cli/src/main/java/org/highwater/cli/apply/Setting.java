package org.highwater.cli.apply;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.input.TextFiles;
import org.highwater.cli.remote.ExitCodes;

/**
 * A value in a YAML file. A mistake is named by its place, and never quoted, since it may be a
 * secret.
 *
 * @param place such as {@code rules[2].to}; empty for the whole file
 */
record Setting(Path file, String place, JsonNode json) {
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  static Setting read(Path file) throws IOException {
    try {
      // Text that was pasted from a page has no-break spaces, which YAML takes for letters.
      return new Setting(file, "", YAML.readTree(TextFiles.read(file).replace('\u00a0', ' ')));
    } catch (JacksonException e) {
      String line =
          e.getLocation() == null ? "" : "near line " + e.getLocation().getLineNr() + ", ";
      String cause =
          e.getOriginalMessage().startsWith("Duplicate field")
              ? "a name is given twice"
              : "it is not one document of YAML: check the indentation, brackets and quotes";
      throw new CommandException(ExitCodes.MALFORMED, file + ": " + line + cause);
    }
  }

  CommandException wrong(String problem) {
    return new CommandException(
        ExitCodes.MALFORMED, file + ": " + (place.isEmpty() ? "" : place + ": ") + problem);
  }

  boolean isGiven() {
    return !json.isMissingNode();
  }

  Setting get(String name) {
    return new Setting(file, place.isEmpty() ? name : place + "." + name, json.path(name));
  }

  /** Requires a mapping with none but these fields. */
  Setting withOnly(String... known) {
    if (!json.isObject() || !List.of(known).containsAll(byName().keySet())) {
      // An unknown name is shown only if it cannot be a secret that lacks its field.
      String unknown =
          json.propertyStream()
              .map(Map.Entry::getKey)
              .filter(name -> !List.of(known).contains(name) && name.matches("[a-z_-]{1,20}"))
              .map(name -> ", and not " + name)
              .findFirst()
              .orElse("");
      throw wrong("it takes the fields " + String.join(", ", known) + unknown);
    }
    return this;
  }

  /** Empty if it is not given. */
  Map<String, Setting> byName() {
    if (isGiven() && !json.isObject()) {
      throw wrong("expected names, each with a colon and its value, or {} for none");
    }
    Map<String, Setting> members = new LinkedHashMap<>();
    json.fieldNames().forEachRemaining(name -> members.put(name, get(name)));
    return members;
  }

  /** Empty if it is not given. Places count from 1. */
  List<Setting> items() {
    if (isGiven() && !json.isArray()) {
      throw wrong("expected a list, or [] for none");
    }
    return IntStream.range(0, json.size())
        .mapToObj(at -> new Setting(file, place + "[" + (at + 1) + "]", json.get(at)))
        .toList();
  }

  String text() {
    if (!json.isTextual() || json.asText().isEmpty()) {
      throw wrong(
          json.isMissingNode() || json.isNull() || json.isTextual()
              ? "it is required"
              : "expected text; put quotes around a number");
    }
    return json.asText();
  }

  boolean flag() {
    if (isGiven() && !json.isBoolean()) {
      throw wrong("expected true or false");
    }
    return json.asBoolean();
  }

  /** A file that it names, from its own file's folder. */
  Path path() {
    return file.resolveSibling(text());
  }
}
