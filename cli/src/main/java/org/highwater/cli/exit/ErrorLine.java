package org.highwater.cli.exit;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import org.highwater.coordinator.sheet.BadFileException;
import org.highwater.traffic.TraceException;
import org.highwater.wire.config.ConfigException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Shows an expected failure (bad input, a file, the network) as one line. Anything else is a bug
 * and keeps its stack trace, as does everything when {@code HIGHWATER_DEBUG} is set.
 */
public final class ErrorLine
    implements CommandLine.IExecutionExceptionHandler, CommandLine.IParameterExceptionHandler {
  @Override
  public int handleExecutionException(Exception thrown, CommandLine command, ParseResult parsed) {
    Exception failure =
        thrown instanceof UncheckedIOException io ? requireNonNull(io.getCause()) : thrown;
    PrintWriter err = command.getErr();
    err.println("highwater: " + describe(failure));
    // HIGHWATER_DEBUG shows where an expected failure came from. It is off because a stack trace
    // buries the one line that an operator needs. Set it to report a bug. It has no measured gain
    // and no journal entry.
    if (!isExpected(failure) || System.getenv("HIGHWATER_DEBUG") != null) {
      failure.printStackTrace(err);
    }
    err.flush();
    if (failure instanceof ConfigException || failure instanceof BadFileException) {
      return ExitCode.USAGE;
    }
    return failure instanceof CommandException known ? known.exitCode() : ExitCode.SOFTWARE;
  }

  @Override
  public int handleParseException(ParameterException failure, String[] args) {
    CommandLine command = failure.getCommandLine();
    PrintWriter err = command.getErr();
    if (requireNonNull(failure.getMessage()).startsWith("Missing required subcommand")) {
      command.usage(err);
    } else {
      String name = command.getCommandSpec().qualifiedName();
      err.println("highwater: " + failure.getMessage() + " (see '" + name + " --help')");
      UnmatchedArgumentException.printSuggestions(failure, err);
    }
    err.flush();
    return ExitCode.USAGE;
  }

  private static boolean isExpected(Exception failure) {
    return failure instanceof CommandException
        || failure instanceof IOException
        || failure instanceof IllegalArgumentException
        || failure instanceof TraceException;
  }

  private static String describe(Exception failure) {
    if (failure instanceof NoSuchFileException missing) {
      return missing.getFile() + ": no such file or directory";
    }
    if (failure instanceof AccessDeniedException denied) {
      return denied.getFile() + ": permission denied";
    }
    if (failure instanceof NotDirectoryException notDirectory) {
      return notDirectory.getFile() + ": not a directory";
    }
    if (failure instanceof FileAlreadyExistsException taken && taken.getReason() == null) {
      return taken.getFile() + ": a file of that name exists already";
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
