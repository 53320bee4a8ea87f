package org.highwater.system.support;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the other programs that tests need. */
public final class Installed {
  private Installed() {}

  /** Skips the test if the program is absent, except in CI, where it fails. */
  public static Path program(String name) {
    Optional<Path> found =
        Stream.of((System.getenv("PATH") + ":/usr/sbin").split(File.pathSeparator))
            .map(directory -> Path.of(directory, name))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(found.isPresent() || "true".equals(System.getenv("CI")), name + " is not installed");
    return found.orElseThrow(() -> new AssertionError(name + " is not installed"));
  }
}
