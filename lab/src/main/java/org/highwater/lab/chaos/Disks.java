package org.highwater.lab.chaos;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.Programs;

/** Does to a coordinator's data directory what failing disks and careless operators do. */
final class Disks implements AutoCloseable {
  private static final String SIZE = "4G";

  private final Cluster cluster;
  private final Set<String> mounted = new HashSet<>();

  Disks(Cluster cluster) {
    this.cluster = cluster;
  }

  static boolean canMount() {
    return Files.isWritable(Path.of("/dev/loop-control"))
        && Stream.of("mkfs.ext4", "fsfreeze", "fallocate").allMatch(Programs::isInstalled);
  }

  void empty(String coordinator) throws IOException {
    shell(coordinator, "find \"$data\" -mindepth 1 -delete");
  }

  void copy(String coordinator) throws IOException {
    shell(coordinator, "rm -rf \"$data.old\"; cp -a \"$data\" \"$data.old\"");
  }

  void restoreCopy(String coordinator) throws IOException {
    empty(coordinator);
    shell(coordinator, "cp -a \"$data.old/.\" \"$data\"; rm -rf \"$data.old\"");
  }

  /** Turns the end of what was last written, to each of the newest files, to noise and zeros. */
  void tear(String coordinator, Random random) throws IOException {
    damage(
        coordinator,
        path -> path.toFile().lastModified(),
        random,
        (bytes, draws) -> {
          int end = writtenLength(bytes);
          int from = Math.max(0, end - 1 - draws.nextInt(2_000));
          for (int i = from; i < end; i++) {
            bytes[i] = i - from < 16 ? (byte) ~bytes[i] : 0;
          }
        });
  }

  /** Flips bits in the middle of the largest files. */
  void corrupt(String coordinator, Random random) throws IOException {
    damage(
        coordinator,
        path -> path.toFile().length(),
        random,
        (bytes, draws) ->
            bytes[(int) (writtenLength(bytes) * (0.1 + 0.8 * draws.nextDouble()))] ^= 0x55);
  }

  /** Names without their numbers. The store is left out, since each start makes it anew. */
  List<String> kindsOfFile(String coordinator) throws IOException {
    return files(coordinator, path -> 0L).stream()
        .map(file -> kindOf(coordinator, file))
        .filter(kind -> !kind.startsWith("store"))
        .distinct()
        .sorted()
        .toList();
  }

  /** Flips a written bit in the newest file of that kind, if there still is one. */
  void flipBit(String coordinator, String kind, Random random) throws IOException {
    double place = random.nextDouble();
    int bit = random.nextInt(Byte.SIZE);
    for (Path file : files(coordinator, path -> path.toFile().lastModified())) {
      if (kindOf(coordinator, file).equals(kind)) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) (writtenLength(bytes) * place)] ^= (byte) (1 << bit);
        Files.write(file, bytes);
        return;
      }
    }
  }

  /** Those of whole snapshots, and of one that is being written or received. */
  Set<Path> snapshotFolders(String coordinator) {
    return children(new File(cluster.process(coordinator).dataDir(), "log"))
        .flatMap(group -> Stream.of(new File(group, "sm"), new File(group, "tmp")))
        .flatMap(Disks::children)
        .map(File::toPath)
        .collect(Collectors.toSet());
  }

  /** None if the folder is absent, which it may become at any time. */
  private static Stream<File> children(File folder) {
    return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
  }

  private String kindOf(String coordinator, Path file) {
    Path inside = Path.of(cluster.process(coordinator).dataDir()).relativize(file);
    return inside.toString().replaceAll("\\d+", "");
  }

  /**
   * Harms every file of saved reports, and the first three of the others, so that the reports never
   * spare the log. Their number varies, so they take none of the seed's draws.
   */
  private void damage(
      String coordinator, Function<Path, Long> most, Random random, BiConsumer<byte[], Random> harm)
      throws IOException {
    int others = 0;
    for (Path file : files(coordinator, most)) {
      boolean report = requireNonNull(file.getParent()).endsWith("reports");
      if (report || others++ < 3) {
        byte[] bytes = Files.readAllBytes(file);
        harm.accept(bytes, report ? new Random(bytes.length) : random);
        Files.write(file, bytes);
      }
    }
  }

  boolean hasOwnVolume(String coordinator) {
    return mounted.contains(coordinator);
  }

  /** Moves a stopped coordinator's data to a file system of its own, to be filled or frozen. */
  void giveOwnVolume(String coordinator) throws IOException {
    copy(coordinator);
    empty(coordinator);
    shell(
        coordinator,
        "truncate -s "
            + SIZE
            + " \"$data.img\"; mkfs.ext4 -qF -m 0 \"$data.img\"\n"
            + "mount -o loop \"$data.img\" \"$data\"");
    mounted.add(coordinator);
    restoreCopy(coordinator);
  }

  /**
   * Takes from a stopped coordinator's volume all that has not reached its device. The image is
   * copied until no write of the kernel's has fallen into the copy.
   */
  void loseUnsyncedWrites(String coordinator) throws IOException {
    onVolume(
        coordinator,
        """
        written() { cat "/sys/dev/block/$(mountpoint -d "$data")/stat"; }
        until [ "${before:-}" = "$(written)" ]; do
          before=$(written)
          cp --sparse=always "$data.img" "$data.cut"
        done
        umount "$data"
        mv "$data.cut" "$data.img"
        mount -o loop "$data.img" "$data"
        """);
  }

  void fill(String coordinator) throws IOException {
    onVolume(
        coordinator,
        "fallocate -l " + SIZE + " \"$data/ballast\" || cat /dev/zero >>\"$data/ballast\" || true");
  }

  void makeRoom(String coordinator) throws IOException {
    shell(coordinator, "rm -f \"$data/ballast\"");
  }

  /** Every write waits until {@link #thaw}. */
  void freeze(String coordinator) throws IOException {
    onVolume(coordinator, "fsfreeze -f \"$data\"");
  }

  void thaw(String coordinator) throws IOException {
    onVolume(coordinator, "fsfreeze -u \"$data\" || true");
  }

  @Override
  public synchronized void close() throws IOException {
    for (String coordinator : mounted) {
      thaw(coordinator);
      cluster.kill(coordinator);
      shell(coordinator, "umount -l \"$data\"; rm \"$data.img\"");
    }
    mounted.clear();
  }

  private List<Path> files(String coordinator, Function<Path, Long> most) throws IOException {
    try (Stream<Path> tree = Files.walk(Path.of(cluster.process(coordinator).dataDir()))) {
      return tree.filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
          .sorted(Comparator.comparing(most).reversed())
          .toList();
    }
  }

  /** Logs are laid out in advance, as zeros. */
  private static int writtenLength(byte[] bytes) {
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] == 0) {
      end--;
    }
    return end;
  }

  /** On any other directory, these commands would fill or freeze the machine's own disk. */
  private void onVolume(String coordinator, String script) throws IOException {
    shell(coordinator, "mountpoint -q \"$data\"\n" + script);
  }

  private void shell(String coordinator, String script) throws IOException {
    Programs.run(
        "PATH=$PATH:/usr/sbin:/sbin\ndata=$1\n" + script + "\n",
        "sh",
        "-es",
        requireNonNull(cluster.process(coordinator).dataDir()));
  }
}
