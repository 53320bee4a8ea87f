package org.highwater.traffic;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What tshark or ipfixDump prints, cut into groups of named values. */
record Dissection(Map<String, String> values) {
  private static final Pattern PDML_FIELD =
      Pattern.compile("<field name=\"([^\"]*)\".* show=\"([^\"]*)\"");
  private static final Pattern DUMP_FIELD = Pattern.compile("^\\t\\(\\d+\\) +(\\w+) : (.*)");

  /** A group for each PDML line that matches. The first value of a name is the outermost. */
  static List<Dissection> tshark(Path capture, String groupStart, String... options)
      throws IOException, InterruptedException {
    List<Object> arguments = new ArrayList<>(List.of("-n", "-r", capture, "-T", "pdml"));
    arguments.addAll(List.of(options));
    return group(Programs.run("tshark", arguments.toArray()), groupStart, PDML_FIELD);
  }

  static List<Dissection> ipfixDump(Path file) throws IOException, InterruptedException {
    return group(Programs.run("ipfixDump", "-d", "-i", file), "--- data record", DUMP_FIELD);
  }

  private static List<Dissection> group(List<String> lines, String start, Pattern field) {
    Pattern groupStart = Pattern.compile(start);
    List<Dissection> groups = new ArrayList<>();
    Map<String, String> values = new HashMap<>();
    for (String line : lines) {
      if (groupStart.matcher(line).find()) {
        values = new HashMap<>();
        groups.add(new Dissection(values));
      }
      Matcher matcher = field.matcher(line);
      if (matcher.find()) {
        values.putIfAbsent(matcher.group(1), matcher.group(2));
      }
    }
    return groups;
  }

  /** Of the first name that is present, or null. */
  String text(String... names) {
    for (String name : names) {
      if (values.containsKey(name)) {
        return values.get(name);
      }
    }
    return null;
  }

  int number(String... names) {
    return text(names) == null ? 0 : Integer.decode(text(names));
  }
}
