package org.highwater.lanes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.reporting.legacy.xml.LegacyXmlReportGeneratingListener;

/**
 * Runs one job's tests. Its arguments are a directory for the reports, and the tests' unique ids.
 */
final class TestExecutor {
  private TestExecutor() {}

  public static void main(String[] arguments) {
    var out = new PrintWriter(System.out, true, UTF_8);
    var summary = new SummaryGeneratingListener();
    var tests = Arrays.stream(arguments).skip(1).map(DiscoverySelectors::selectUniqueId).toList();
    LauncherFactory.create()
        .execute(
            request().selectors(tests).build(),
            summary,
            new LegacyXmlReportGeneratingListener(Path.of(arguments[0]), out));
    summary.getSummary().printFailuresTo(out);
    System.exit(summary.getSummary().getTotalFailureCount() == 0 ? 0 : 1);
  }
}
