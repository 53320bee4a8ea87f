package org.highwater.lab.command;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Which lab a command is about. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The lab's directory.")
  Path path;
}
