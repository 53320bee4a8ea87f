package org.highwater.lab.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.highwater.lab.live.SflowFleet;
import org.highwater.lab.traffic.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code sflow} command. */
@Command(
    name = "sflow",
    description = "Send a workload as sFlow to a port on loopback, router n from 127.1.0.0 plus n.")
final class SflowCommand implements Callable<Integer> {
  @Mixin GeneratedTrafficOptions traffic;

  @Option(names = "--port", defaultValue = "6343", description = "Of the listener.")
  int port;

  @Option(
      names = "--mix",
      required = true,
      paramLabel = "FILE",
      description = "Where to write the standard mix for this workload.")
  Path mix;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Workload workload = traffic.workload();
    GenerateCommand.writeMix(workload, 500, mix);
    SflowFleet.send(workload, port);
    return 0;
  }
}
