package org.highwater.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the layout showing the data's way. */
class ArchitectureTest {
  /** Each uses only those before it. */
  private static final List<String> MODULES =
      List.of(
          "core",
          "language",
          "wire",
          "identity",
          "traffic",
          "agent",
          "consensus",
          "state",
          "admission",
          "aggregation",
          "console",
          "coordinator",
          "client",
          "cli",
          "lab");

  private static final List<String> COORDINATOR_MODULES =
      List.of("consensus", "state", "admission", "aggregation", "coordinator");

  /** The packages that Protocol Buffers and JMH write. */
  private static final Pattern GENERATED = Pattern.compile(".*\\.(message|jmh_generated)");

  private static final Pattern COMPILE_COMMAND =
      Pattern.compile("CompileCommand=\\w+,(org\\.highwater\\.[^,\\s]+)");

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.highwater");

  @Test
  void aModuleUsesOnlyThoseBeforeIt() {
    for (int i = 0; i < MODULES.size() - 1; i++) {
      mayNotUse(MODULES.get(i), MODULES.subList(i + 1, MODULES.size()));
    }
  }

  @Test
  void theCoordinatorKnowsSwitchesOnlyThroughTheWire() {
    for (String module : COORDINATOR_MODULES) {
      mayNotUse(module, List.of("agent", "traffic"));
    }
  }

  @Test
  void onlyTheCoordinatorJoinsTheLogAdmissionAndTheReportPath() {
    mayNotUse("admission", List.of("consensus", "state"));
    mayNotUse("aggregation", List.of("consensus", "state", "admission"));
  }

  @Test
  void noPackageHasMoreThanTwentyClasses() {
    Map<String, Long> sizes =
        PRODUCT.stream()
            .filter(JavaClass::isTopLevelClass)
            .filter(type -> !type.getSimpleName().equals("package-info"))
            .filter(type -> !GENERATED.matcher(type.getPackageName()).matches())
            .collect(groupingBy(JavaClass::getPackageName, counting()));
    assertThat(sizes).allSatisfy((name, size) -> assertThat(size).as(name).isLessThanOrEqualTo(20));
  }

  @Test
  void sumsAndDistinctCountsShareOnlyTheirAccounts() {
    mayNotUse("agent.count.sum", List.of("agent.count.pair"));
    mayNotUse("agent.count.pair", List.of("agent.count.sum", "agent.count.table"));
  }

  @Test
  void samplingTouchesNoCounter() {
    mayNotUse("agent.sample", List.of("agent.count"));
  }

  @Test
  void theClientKnowsOnlyTheApi() {
    mayNotUse("client", List.of("wire", "agent"));
    mayNotUse("client", COORDINATOR_MODULES);
  }

  @Test
  void packagesDoNotDependOnEachOtherInCircles() {
    slices().matching("org.highwater.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void theCoreDoesNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAPackage("org.highwater.core..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net.http..")
        .check(PRODUCT);
  }

  @Test
  void theOracleSharesNoCountingWithWhatItChecks() {
    mayNotUse("lab.oracle", List.of("agent"));
    mayNotUse("lab.oracle", COORDINATOR_MODULES);
  }

  @Test
  void namesSayWhatAThingIs() {
    noClasses()
        .should()
        .haveNameMatching(".*(Util|Utils|Manager|Impl)|.*\\.(util|manager|impl)\\..*")
        .check(PRODUCT);
  }

  /**
   * The JVM ignores a compile command that matches nothing, so a rename would silently cost speed.
   */
  @Test
  void theJvmOptionsNameCodeThatExists() throws IOException {
    List<String> methods =
        PRODUCT.stream()
            .flatMap(type -> type.getCodeUnits().stream())
            .map(method -> method.getOwner().getName() + "::" + method.getName())
            .toList();
    for (String folder : List.of("deploy/jvm", "lab/jvm")) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("..", folder))) {
        for (Path file : files) {
          Matcher named = COMPILE_COMMAND.matcher(Files.readString(file));
          while (named.find()) {
            Pattern pattern = Pattern.compile(named.group(1).replace("*", ".*"));
            assertThat(methods.stream().anyMatch(pattern.asMatchPredicate()))
                .as("%s names %s", file, named.group(1))
                .isTrue();
          }
        }
      }
    }
  }

  /**
   * A property that draws new seeds could fail in one run of the same code and pass in the next.
   */
  @Test
  void everyPropertyHasASeed() throws IOException {
    for (String module : MODULES) {
      Path tests = Path.of("..", module, "src/test/java");
      try (Stream<Path> files = Files.isDirectory(tests) ? Files.walk(tests) : Stream.empty()) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          assertThat(Files.readAllLines(file))
              .as("%s", file)
              .filteredOn(line -> line.matches(" *@Property\\b.*"))
              .allMatch(line -> line.contains("seed = "));
        }
      }
    }
  }

  private static void mayNotUse(String user, List<String> others) {
    noClasses()
        .that()
        .resideInAPackage(inside(user))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(others.stream().map(ArchitectureTest::inside).toArray(String[]::new))
        .allowEmptyShould(true)
        .check(PRODUCT);
  }

  private static String inside(String module) {
    return "org.highwater." + module + "..";
  }
}
