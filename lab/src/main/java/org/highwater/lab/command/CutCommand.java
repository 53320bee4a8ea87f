package org.highwater.lab.command;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.highwater.lab.launch.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code cut} command. Cut processes off from the rest, until 'lab heal'. */
@Command(
    name = "cut",
    description = {
      "Cut processes off from the rest, until 'lab heal'.",
      "Needs 'lab up --isolate'. Cuts add up. Every API stays reachable from this host."
    })
final class CutCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Option(
      names = "--side",
      required = true,
      split = ",",
      paramLabel = "NAME",
      description = "Processes, as cluster.json names them. They still reach each other.")
  List<String> side;

  @Option(
      names = "--one-way",
      description = "Lose only what the side sends; it still hears the rest.")
  boolean oneWay;

  @Override
  public Integer call() throws IOException {
    Cluster.open(directory.path).cut(side, oneWay);
    return 0;
  }
}
