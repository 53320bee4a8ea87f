package org.highwater.lanes;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A Maven module whose tests are compiled, with their class path in {@code target/classpath}. */
record BuiltModule(Path directory, String classPath) {

  static List<BuiltModule> under(Path root) throws IOException {
    List<BuiltModule> modules = new ArrayList<>();
    try (Stream<Path> children = Files.list(root)) {
      for (Path directory : children.sorted().toList()) {
        if (Files.isDirectory(directory.resolve("src/test/java"))) {
          String classPath =
              String.join(
                  File.pathSeparator,
                  directory.resolve("target/test-classes").toString(),
                  directory.resolve("target/classes").toString(),
                  Files.readString(directory.resolve("target/classpath")),
                  System.getProperty("java.class.path"));
          modules.add(new BuiltModule(directory, classPath));
        }
      }
    }
    return modules;
  }

  String name() {
    return directory.getFileName().toString();
  }

  List<TestMethod> discoverTests() {
    Path list = directory.resolve("target/tests.tsv");
    try {
      Process lister =
          new ProcessBuilder(java(TestLister.class, List.of(list.toString())))
              .directory(directory.toFile())
              .inheritIO()
              .start();
      if (lister.onExit().join().exitValue() != 0) {
        throw new IOException("The tests of " + name() + " could not be listed.");
      }
      return Files.readAllLines(list).stream().map(TestMethod::parse).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The command for a JVM that is set up as Maven sets up this module's tests. */
  List<String> java(Class<?> main, List<String> arguments) {
    Stream<String> jvm =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + directory.resolveSibling("deploy/jvm/common.options"),
            "-ea",
            "-Dhighwater.lib=" + directory.resolveSibling("lab/target/lib"),
            "-cp",
            classPath,
            main.getName());
    return Stream.concat(jvm, arguments.stream()).toList();
  }
}
