package org.highwater.cli.node;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.highwater.agent.config.SwitchConfig;
import org.highwater.agent.process.SwitchProcess;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Provides the help and the configuration check of {@code highwater switch}. The launch script
 * sends a plain run straight to {@link SwitchProcess}.
 */
@Command(
    name = "switch",
    description = {
      "Run a switch, or one for each router: measure traffic and report to the coordinators.",
      "The file names its certificate, the coordinators and the source of traffic."
    })
public final class SwitchCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "Its configuration, in YAML.")
  Path file;

  @Option(names = "--check", description = "Only check the configuration.")
  boolean check;

  @Override
  public Integer call() {
    if (!check) {
      return SwitchProcess.run(file);
    }
    for (SwitchConfig config : SwitchConfig.load(file)) {
      System.out.printf("%s is valid: switch %d, reading %s%n", file, config.id(), config.source());
    }
    return 0;
  }
}
