package org.highwater.lab.bench.recorded;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.lab.launch.Roles;
import org.highwater.lab.recording.FleetRecording;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.Workload;

/**
 * A directory that keeps recordings and exact counts between runs. Each is named by a hash of its
 * inputs and of the classes that make it, so a change to the wire or the meters records anew, and a
 * change to the merge does not.
 */
public final class Recordings {
  private static final List<String> COUNTING_PACKAGES = List.of("lab/traffic/", "lab/oracle/");
  private static final List<String> RECORDING_PACKAGES =
      List.of(
          "core/",
          "wire/",
          "agent/",
          "admission/",
          "aggregation/tune/",
          "lab/traffic/",
          "lab/policy/",
          "lab/recording/",
          "lab/bench/recorded/Recorder");

  private final Path root;

  private final boolean playsAnyCode;

  public Recordings(Path root) throws IOException {
    this(root, /* playsAnyCode= */ false);
  }

  /**
   * @param playsAnyCode whether a recording is kept although other code made it
   */
  public Recordings(Path root, boolean playsAnyCode) throws IOException {
    this.playsAnyCode = playsAnyCode;
    this.root = Files.createDirectories(root);
  }

  /** The seed of the runs that name none: the one that the first of them offered. */
  public long usualSeed(long offered) throws IOException {
    Path file = root.resolve("seed");
    if (!Files.exists(file)) {
      Files.writeString(file, offered + "\n");
    }
    return Long.parseLong(Files.readString(file).strip());
  }

  /** The same as a benchmark of these queries would play to so many coordinators. */
  public FleetRecording of(
      Workload workload,
      List<Query> offered,
      double headroom,
      int coordinators,
      Consumer<String> progress)
      throws IOException {
    return of(new Load(workload, offered, headroom, Roles.of(coordinators, 0, 0)), progress);
  }

  /** Records the load unless this code has done so before. It replaces any older code's. */
  FleetRecording of(Load load, Consumer<String> progress) throws IOException {
    String inputs = "%s %s %s".formatted(text(load.offered()), load.headroom(), load.roles());
    Path directory = root.resolve(load.workload() + "," + hash(inputs, List.of()));
    Path stamp = directory.resolve("made-by");
    String code = hash("", RECORDING_PACKAGES);
    if (!Files.exists(stamp) || !(playsAnyCode || Files.readString(stamp).equals(code))) {
      try (DirectoryStream<Path> stale =
          Files.newDirectoryStream(Files.createDirectories(directory))) {
        for (Path file : stale) {
          Files.delete(file);
        }
      }
      progress.accept("recording into " + directory);
      new Recorder(load, progress).recordInto(directory);
      Files.writeString(stamp, code);
    }
    return new FleetRecording(directory);
  }

  /** Where the exact counts of one recorded epoch are kept. */
  Path truthFile(Workload workload, long epoch) throws IOException {
    List<Event> felt = workload.events().stream().filter(event -> event.isActiveIn(epoch)).toList();
    Workload then =
        new Workload(
            workload.profile(), workload.seed(), workload.switches(), workload.load(), 0, felt);
    return root.resolve("%s,epoch=%d,%s.json".formatted(then, epoch, hash("", COUNTING_PACKAGES)));
  }

  private static String text(List<Query> queries) {
    return queries.stream().map(QueryJson::write).toList().toString();
  }

  private static String hash(String inputs, List<String> packages) throws IOException {
    Map<String, Long> checksums = new TreeMap<>();
    Path lib = Path.of(System.getProperty("highwater.lib"));
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(lib, "highwater-*.jar")) {
      for (Path jar : jars) {
        try (ZipFile classes = new ZipFile(jar.toFile())) {
          for (ZipEntry entry : Collections.list(classes.entries())) {
            if (packages.stream()
                .anyMatch(name -> entry.getName().startsWith("org/highwater/" + name))) {
              checksums.put(entry.getName(), entry.getCrc());
            }
          }
        }
      }
    }
    return Long.toHexString(Hashing.komihash5_0().hashCharsToLong(inputs + checksums));
  }
}
