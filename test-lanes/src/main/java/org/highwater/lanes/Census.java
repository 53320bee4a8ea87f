package org.highwater.lanes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * Holds JUnit's XML reports against the tests that exist: each must have run in exactly one job,
 * and passed. Two kinds may be skipped. A test of an open bug is, if it fails as its {@code
 * ExpectedToFail} says, and the test of sample captures is, where those are absent.
 */
final class Census {
  private static final Pattern OPEN_BUG = Pattern.compile("TestAbortedException: [A-Z]+-[0-9]+: ");
  private static final String NEEDS_CAPTURES = "RealCapturesIT#";
  private static final int CAUSE_LINES = 8;

  private final Map<String, Set<Path>> reportsByMethod = new HashMap<>();
  private final List<String> failures = new ArrayList<>();
  private int passed;
  private int skipped;

  void readReportsUnder(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path report : files.filter(Census::isReport).toList()) {
        NodeList cases =
            DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(report.toFile())
                .getElementsByTagName("testcase");
        for (int i = 0; i < cases.getLength(); i++) {
          count((Element) cases.item(i), report);
        }
      }
    } catch (ParserConfigurationException | SAXException e) {
      throw new IOException("A report under " + directory + " cannot be read.", e);
    }
  }

  /** What is wrong, a sentence each. */
  List<String> problems(Collection<TestMethod> discovered) {
    List<String> problems = new ArrayList<>(failures);
    // Two classes in different packages may have the same name.
    discovered.stream()
        .collect(
            Collectors.groupingBy(
                test -> nameOf(test.className(), test.method()), Collectors.counting()))
        .forEach(
            (name, tests) -> {
              int runs = reportsByMethod.getOrDefault(name, Set.of()).size();
              if (runs != tests) {
                problems.add(name + " ran " + runs + " times.");
              }
            });
    return problems;
  }

  String totals() {
    return "%d passed, %d failed, %d skipped".formatted(passed, failures.size(), skipped);
  }

  /** Without the package, which Surefire leaves out for jqwik's tests. */
  private static String nameOf(String className, String method) {
    return className.replaceFirst(".*[.$]", "") + "#" + method;
  }

  private static boolean isReport(Path file) {
    return file.getFileName().toString().matches("TEST-.*\\.xml");
  }

  private void count(Element testCase, Path report) {
    String name = nameOf(testCase.getAttribute("classname"), testCase.getAttribute("name"));
    String withoutParameters = name.split("[(\\[{]")[0];
    reportsByMethod.computeIfAbsent(withoutParameters, _ -> new HashSet<>()).add(report);
    if (has(testCase, "failure") || has(testCase, "error")) {
      failures.add((name + " failed. " + cause(testCase)).strip());
    } else if (!has(testCase, "skipped")) {
      passed++;
    } else if (OPEN_BUG.matcher(testCase.getTextContent()).find()
        || name.contains(NEEDS_CAPTURES)) {
      skipped++;
    } else {
      failures.add(name + " was skipped.");
    }
  }

  /** The start of its stack trace, so that the end of a run's output says why. */
  private static String cause(Element testCase) {
    String kind = has(testCase, "failure") ? "failure" : "error";
    String trace = testCase.getElementsByTagName(kind).item(0).getTextContent();
    return trace.strip().lines().limit(CAUSE_LINES).collect(Collectors.joining("\n"));
  }

  private static boolean has(Element testCase, String child) {
    return testCase.getElementsByTagName(child).getLength() > 0;
  }
}
