package org.highwater.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * The {@code completion} command. Print tab completion for bash and zsh: source <(highwater
 * completion)
 */
@Command(
    name = "completion",
    description = "Print tab completion for bash and zsh: source <(highwater completion)")
final class CompletionCommand implements Runnable {
  @Spec CommandSpec spec;

  @Override
  public void run() {
    spec.commandLine().getOut().println(AutoComplete.bash("highwater", spec.root().commandLine()));
  }
}
