package org.highwater.lanes;

import static java.util.Comparator.comparingInt;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Runs the tests of the built checkout in the working directory. The first tier is one job, {@code
 * mvn verify} in the copy under {@code target/lanes/first-tier}. An argument is a regular
 * expression that selects jobs by name.
 */
final class Lanes {
  private static final String FIRST_TIER = "first-tier";
  private static final int FIRST_TIER_CORES = 5;

  /** A new job starts early, in case it is long. */
  private static final long UNKNOWN_JOB_SECONDS = 100;

  private Lanes() {}

  public static void main(String[] arguments) throws Exception {
    Path root = Path.of("").toAbsolutePath();
    Path output = root.resolve("target/lanes");
    boolean whole = arguments.length == 0;
    Predicate<String> selected = Pattern.compile(whole ? "" : arguments[0]).asPredicate();

    Map<BuiltModule, List<TestMethod>> tests =
        BuiltModule.under(root).parallelStream()
            .collect(toMap(identity(), BuiltModule::discoverTests));
    List<Job> jobs = new ArrayList<>();
    List<String> verify = List.of("mvn", "-B", "verify");
    jobs.add(new Job(FIRST_TIER, FIRST_TIER_CORES, output.resolve(FIRST_TIER), verify));
    tests.forEach((module, its) -> jobs.addAll(SecondTier.jobs(module, its, output)));
    jobs.removeIf(job -> !selected.test(job.name()));
    if (jobs.isEmpty()) {
      System.err.println("No job's name matches " + arguments[0] + ". See .ci/durations.tsv.");
      System.exit(2);
    }
    sortWidestAndLongestFirst(jobs, root.resolve(".ci/durations.tsv"));

    PinnedRunner runner = new PinnedRunner(output);
    Scheduler.run(jobs, Cores.allowed(), runner);
    Files.write(
        output.resolve("durations.tsv"),
        runner.secondsByJob().entrySet().stream()
            .map(job -> job.getKey() + "\t" + job.getValue())
            .toList());

    Census census = new Census();
    census.readReportsUnder(output);
    List<TestMethod> expected =
        whole ? tests.values().stream().flatMap(List::stream).toList() : List.of();
    List<String> problems = census.problems(expected);
    runner.failedJobs().forEach(job -> problems.add("See " + output.resolve(job + ".log")));
    problems.forEach(System.out::println);
    System.out.println(census.totals());
    System.exit(problems.isEmpty() ? 0 : 1);
  }

  /**
   * Wide jobs would starve behind narrow ones. Starting with them also keeps the timed tests away
   * from most of the disk's other writers, and ending with short jobs leaves few cores idle.
   */
  private static void sortWidestAndLongestFirst(List<Job> jobs, Path durations) throws IOException {
    Map<String, Long> seconds =
        Files.readAllLines(durations).stream()
            .map(line -> line.split("\t"))
            .collect(toMap(row -> row[0], row -> Long.parseLong(row[1])));
    jobs.sort(
        comparingInt(Job::cores)
            .thenComparingLong(job -> seconds.getOrDefault(job.name(), UNKNOWN_JOB_SECONDS))
            .reversed()
            .thenComparing(Job::name));
  }
}
