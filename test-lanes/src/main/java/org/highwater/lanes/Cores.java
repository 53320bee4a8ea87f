package org.highwater.lanes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What Linux says about the processor's cores. */
final class Cores {
  private static final String ALLOWED = "Cpus_allowed_list:";
  private static final int IDLE_COLUMN = 4;
  private static final int WAITING_FOR_DISK_COLUMN = 5;
  private static final double TICKS_PER_SECOND = 100;

  private Cores() {}

  /** The cores that this process may run on. */
  static List<Integer> allowed() throws IOException {
    List<Integer> cores = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range : line.substring(ALLOWED.length()).strip().split(",")) {
          String[] ends = range.split("-");
          IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
              .forEach(cores::add);
        }
      }
    }
    return cores;
  }

  /** The time that these cores have been idle since the machine started, added up. */
  static double idleSeconds(List<Integer> cores) throws IOException {
    List<String> names = cores.stream().map(core -> "cpu" + core).toList();
    long ticks = 0;
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      String[] columns = line.split(" ");
      if (names.contains(columns[0])) {
        ticks += Long.parseLong(columns[IDLE_COLUMN]);
        ticks += Long.parseLong(columns[WAITING_FOR_DISK_COLUMN]);
      }
    }
    return ticks / TICKS_PER_SECOND;
  }
}
