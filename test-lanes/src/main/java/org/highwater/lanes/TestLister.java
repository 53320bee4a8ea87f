package org.highwater.lanes;

import static java.util.stream.Collectors.toSet;
import static org.junit.platform.commons.support.AnnotationSupport.findAnnotatedMethods;
import static org.junit.platform.commons.support.AnnotationSupport.isAnnotated;
import static org.junit.platform.commons.support.HierarchyTraversalMode.TOP_DOWN;
import static org.junit.platform.engine.discovery.ClassNameFilter.excludeClassNamePatterns;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClasspathRoots;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Writes the test methods of the module in the working directory to the file that its argument
 * names. Classes named {@code *Bench} are measurements that are run by hand, and are left out.
 */
final class TestLister {
  private TestLister() {}

  public static void main(String[] arguments) throws IOException {
    TestPlan plan =
        LauncherFactory.create()
            .discover(
                request()
                    .selectors(selectClasspathRoots(Set.of(Path.of("target/test-classes"))))
                    .filters(excludeClassNamePatterns(".*Bench"))
                    .build());
    List<String> lines = new ArrayList<>();
    for (TestIdentifier engine : plan.getRoots()) {
      for (TestIdentifier test : plan.getDescendants(engine)) {
        if (test.getSource().orElse(null) instanceof MethodSource source) {
          lines.add(describe(test, source).toLine());
        }
      }
    }
    Files.write(Path.of(arguments[0]), lines);
  }

  private static TestMethod describe(TestIdentifier test, MethodSource source) {
    Class<?> type = source.getJavaClass().getNestHost();
    return new TestMethod(
        test.getUniqueId(),
        source.getClassName(),
        source.getMethodName(),
        test.getTags().stream().map(TestTag::getName).collect(toSet()),
        isAnnotated(type, TestMethodOrder.class)
            || !findAnnotatedMethods(type, BeforeAll.class, TOP_DOWN).isEmpty());
  }
}
