package org.highwater.lab.command;

import picocli.CommandLine.Option;

/** How much of a record is counted again exactly. */
final class OracleOption {
  @Option(
      names = "--oracle-epochs",
      paramLabel = "N",
      description = "Hold only the N most troubled epochs to the exact oracle.")
  int epochs = Integer.MAX_VALUE;
}
