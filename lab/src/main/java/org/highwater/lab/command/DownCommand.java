package org.highwater.lab.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.highwater.lab.launch.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code down} command. Stop a lab's processes, restarted and paused ones too. */
@Command(name = "down", description = "Stop a lab's processes, restarted and paused ones too.")
final class DownCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Override
  public Integer call() throws IOException {
    int stopped = Cluster.down(directory.path);
    System.out.println(stopped == 0 ? "Nothing was up." : "Stopped " + stopped + " processes.");
    return 0;
  }
}
