package org.highwater.lanes;

import java.util.Set;

/**
 * A test method as JUnit discovered it.
 *
 * @param sharesFixture whether the methods of its class share state, and so must run in one JVM
 */
record TestMethod(
    String uniqueId, String className, String method, Set<String> tags, boolean sharesFixture) {

  static TestMethod parse(String line) {
    String[] fields = line.split("\t");
    Set<String> tags = fields[3].isEmpty() ? Set.of() : Set.of(fields[3].split(","));
    return new TestMethod(fields[0], fields[1], fields[2], tags, Boolean.parseBoolean(fields[4]));
  }

  String toLine() {
    return String.join(
        "\t", uniqueId, className, method, String.join(",", tags), String.valueOf(sharesFixture));
  }

  /** The outermost class, without its package. */
  String simpleClassName() {
    return className.substring(className.lastIndexOf('.') + 1).split("\\$")[0];
  }

  boolean runsProcesses() {
    return simpleClassName().endsWith("IT");
  }

  /** Whether {@code mvn verify} runs it. The {@link Census} fails if the build disagrees. */
  boolean inFirstTier() {
    return runsProcesses() ? tags.contains("smoke") : !tags.contains("slow");
  }
}
