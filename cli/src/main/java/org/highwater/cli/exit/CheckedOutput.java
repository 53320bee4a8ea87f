package org.highwater.cli.exit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParseResult;

/**
 * Runs a command, and fails it if its output could not be written, as to a full disk. A reader that
 * has gone, as after {@code | head}, has had all that it wanted, and that is no failure.
 */
public final class CheckedOutput implements CommandLine.IExecutionStrategy {
  /** These three are as in POSIX's {@code sys/stat.h}. */
  private static final int FILE_TYPE = 0xf000;

  private static final int PIPE = 0x1000;
  private static final int SOCKET = 0xc000;

  @Override
  public int execute(ParseResult parsed) {
    int exitCode = new CommandLine.RunLast().execute(parsed);
    CommandLine command = parsed.commandSpec().commandLine();
    // The JVM's stream hides its errors from the writer above it, and their causes from everyone.
    if (!command.getOut().checkError() && (!System.out.checkError() || goesToAReader())) {
      return exitCode;
    }
    command.getErr().println("highwater: the output could not be written");
    command.getErr().flush();
    return ExitCode.SOFTWARE;
  }

  private static boolean goesToAReader() {
    try {
      int type = (Integer) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE;
      return type == PIPE || type == SOCKET;
    } catch (IOException | UnsupportedOperationException unknown) {
      return false;
    }
  }
}
