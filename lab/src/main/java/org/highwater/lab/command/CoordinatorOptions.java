package org.highwater.lab.command;

import picocli.CommandLine.Option;

/** What a lab writes into its coordinators' configuration. */
final class CoordinatorOptions {
  @Option(
      names = "--headroom",
      paramLabel = "FACTOR",
      description = "How much more than the present traffic admission reserves for.")
  double headroom = 2;

  @Option(names = "--retention", paramLabel = "SECONDS", description = "How long answers are kept.")
  int retentionSeconds = 3600;
}
