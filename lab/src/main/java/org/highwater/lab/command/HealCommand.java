package org.highwater.lab.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.highwater.lab.launch.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code heal} command. End every cut. */
@Command(name = "heal", description = "End every cut.")
final class HealCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Override
  public Integer call() throws IOException {
    Cluster.open(directory.path).heal();
    return 0;
  }
}
