package org.highwater.lab.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Callable;
import org.highwater.lab.check.Checker;
import org.highwater.lab.check.Verdict;
import org.highwater.lab.history.RecordFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code check} command. Check the record that 'lab chaos' left against every promise. */
@Command(
    name = "check",
    sortOptions = false,
    description = "Check the record that 'lab chaos' left against every promise.")
final class CheckCommand implements Callable<Integer> {
  @Mixin DirectoryOption directory;

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description =
          "The faults that you caused, a JSON object a line. It is copied into the record.")
  Path faults;

  @Mixin OracleOption oracle;

  @Override
  public Integer call() throws IOException {
    RecordFiles files = new RecordFiles(directory.path.resolve("record"));
    if (faults != null) {
      Files.copy(faults, files.faults(), StandardCopyOption.REPLACE_EXISTING);
    }
    return check(files, oracle);
  }

  static int check(RecordFiles files, OracleOption oracle) throws IOException {
    Verdict verdict = Checker.check(files, oracle.epochs);
    System.out.println(verdict.report());
    System.out.println((verdict.passed() ? "PASSED" : "FAILED") + ": see " + files.report());
    return verdict.passed() ? 0 : 1;
  }
}
