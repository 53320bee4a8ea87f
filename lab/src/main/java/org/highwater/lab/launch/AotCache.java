package org.highwater.lab.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The JVM's ahead-of-time cache for coordinators (JEP 483 and 515): linked classes and method
 * profiles from a training run. It lies beside the jars, and fits only those and the JVM that made
 * it. With any other, the JVM warns and starts cold.
 */
public final class AotCache {
  /** deploy/bin/highwater looks for the same name. */
  private static final String FILE = "coordinator.aot";

  private static final String RECORD = "-XX:AOTMode=record";

  private AotCache() {}

  /** Makes each coordinator write what it did into that directory, when it is stopped. */
  public static List<String> recordingOptions(Path directory) {
    return List.of(RECORD, "-XX:AOTConfiguration=" + directory.resolve("%p.aotconf"));
  }

  /**
   * The option that loads the cache, unless there is none or these options make or name another.
   */
  static List<String> optionsBeside(List<String> options, Path lib) {
    boolean isChosen = options.stream().anyMatch(option -> option.startsWith("-XX:AOT"));
    Path cache = lib.resolve(FILE);
    return isChosen || !Files.exists(cache) ? List.of() : List.of("-XX:AOTCache=" + cache);
  }

  /** Makes the cache from what a stopped coordinator recorded, and returns its path. */
  public static Path create(LabProcess trained, Path lib) throws IOException, InterruptedException {
    Path draft = lib.resolve(FILE + ".draft");
    List<String> command = new ArrayList<>(trained.command());
    command.replaceAll(argument -> argument.replace("%p", "pid" + trained.pid()));
    command.set(command.indexOf(RECORD), "-XX:AOTMode=create");
    command.add(command.indexOf("-cp"), "-XX:AOTCache=" + draft);
    Process assembly = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = assembly.inputReader().readAllAsString();
    if (assembly.waitFor() != 0) {
      throw new IOException("the JVM could not make the cache:\n" + output);
    }
    // Running coordinators keep the file that they have mapped.
    return Files.move(draft, lib.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
  }
}
