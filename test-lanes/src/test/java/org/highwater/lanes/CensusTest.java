package org.highwater.lanes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CensusTest {
  @TempDir Path reports;
  private final Census census = new Census();

  @Test
  void theCasesOfOneMethodInOneReportAreOneRun() throws IOException {
    report(testCase("adds(int)[1]", "") + testCase("adds(int)[2]", ""));

    assertThat(problems()).isEmpty();
    assertThat(census.totals()).isEqualTo("2 passed, 0 failed, 0 skipped");
  }

  @Test
  void aTestThatNoJobRanIsAProblem() throws IOException {
    report(testCase("subtracts", ""));

    assertThat(problems()).containsExactly("SumTest#adds ran 0 times.");
  }

  @Test
  void aTestThatTwoJobsRanIsAProblem() throws IOException {
    report(testCase("adds", ""));
    report(testCase("adds()", ""));

    assertThat(problems()).containsExactly("SumTest#adds ran 2 times.");
  }

  @Test
  void failuresAndErrorsAreProblems() throws IOException {
    report(testCase("adds[1]", "<failure/>") + testCase("adds[2]", "<error/>"));

    assertThat(problems()).containsExactly("SumTest#adds[1] failed.", "SumTest#adds[2] failed.");
  }

  @Test
  void onlyAnOpenBugExcusesASkip() throws IOException {
    report(
        testCase("adds[1]", "<skipped>TestAbortedException: K-3: late</skipped>")
            + testCase("adds[2]", "<skipped>TestAbortedException: needs root</skipped>"));

    assertThat(problems()).containsExactly("SumTest#adds[2] was skipped.");
    assertThat(census.totals()).isEqualTo("0 passed, 1 failed, 1 skipped");
  }

  private List<String> problems() throws IOException {
    census.readReportsUnder(reports);
    return census.problems(List.of(new TestMethod("id", "a.SumTest", "adds", Set.of(), false)));
  }

  private void report(String cases) throws IOException {
    Files.writeString(
        Files.createTempFile(reports, "TEST-", ".xml"), "<testsuite>" + cases + "</testsuite>");
  }

  private static String testCase(String name, String outcome) {
    return "<testcase classname='a.SumTest' name='%s'>%s</testcase>".formatted(name, outcome);
  }
}
