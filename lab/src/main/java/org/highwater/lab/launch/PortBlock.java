package org.highwater.lab.launch;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * One lab's share of the machine: a block of ports and a subnet. The claim, a link to the lab's
 * directory, keeps other labs off a killed coordinator's ports. The ports lie outside the ephemeral
 * range, or an outgoing connection could take one while its coordinator is down.
 */
record PortBlock(int number) {
  static final int PORTS = 100;

  /** A block's number is part of its subnet's address, which leaves room for this many. */
  private static final int MAX_BLOCKS = 150;

  /** Lower ports are left to the machine's services and to tests that start no lab. */
  private static final int LOWEST_PORT = 10_000;

  /** Ports from here up are tried first, because fewer services use them. */
  private static final int PREFERRED_PORT = 17_000;

  /** Linux's default. A lab's network namespaces have it, whatever the machine's range is. */
  private static final PortRange DEFAULT_EPHEMERAL = new PortRange(32_768, 60_999);

  private static final List<Integer> FIRST_PORTS = firstPorts(ephemeralRange());
  private static final int COUNT = FIRST_PORTS.size();
  private static final Duration ABANDONED_AFTER = Duration.ofHours(1);
  private static final Path CLAIMS =
      Path.of(
          System.getProperty("java.io.tmpdir"),
          "highwater-labs-" + System.getProperty("user.name"));

  /** The ports from {@code first} to {@code last}, inclusive. */
  record PortRange(int first, int last) {
    boolean overlapsBlockAt(int firstPort) {
      return firstPort <= last && firstPort + PORTS > first;
    }
  }

  /**
   * Returns the first port of each block. On a machine whose ephemeral range leaves no block free,
   * the range is ignored, since a rare collision is better than no lab.
   */
  static List<Integer> firstPorts(PortRange ephemeral) {
    List<Integer> outside =
        IntStream.iterate(LOWEST_PORT, port -> port + PORTS <= 65_536, port -> port + PORTS)
            .filter(port -> !ephemeral.overlapsBlockAt(port))
            .filter(port -> !DEFAULT_EPHEMERAL.overlapsBlockAt(port))
            .boxed()
            .sorted(Comparator.comparing(port -> port < PREFERRED_PORT))
            .limit(MAX_BLOCKS)
            .toList();
    return outside.isEmpty() ? firstPorts(DEFAULT_EPHEMERAL) : outside;
  }

  private static PortRange ephemeralRange() {
    // The file has no size and must be read in one call, which a buffered reader does.
    try (BufferedReader file =
        Files.newBufferedReader(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))) {
      String[] ends = file.readLine().trim().split("\\s+");
      return new PortRange(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
    } catch (IOException notLinux) {
      return DEFAULT_EPHEMERAL;
    }
  }

  static PortBlock claim(Path lab) throws IOException {
    Files.createDirectories(CLAIMS);
    int first = ThreadLocalRandom.current().nextInt(COUNT);
    for (int i = 0; i < COUNT; i++) {
      PortBlock slot = new PortBlock((first + i) % COUNT);
      if (slot.isAbandoned()) {
        slot.release();
      }
      try {
        Files.createSymbolicLink(slot.claimFile(), lab);
      } catch (FileAlreadyExistsException taken) {
        continue;
      }
      if (slot.portsAreFree()) {
        return slot;
      }
      slot.release();
    }
    throw new IOException("no free block of ports: see " + CLAIMS);
  }

  static Optional<PortBlock> of(Path lab) {
    for (int number = 0; number < COUNT; number++) {
      PortBlock slot = new PortBlock(number);
      if (slot.owner().filter(lab::equals).isPresent()) {
        return Optional.of(slot);
      }
    }
    return Optional.empty();
  }

  int firstPort() {
    return FIRST_PORTS.get(number);
  }

  void release() throws IOException {
    Files.deleteIfExists(claimFile());
  }

  private Path claimFile() {
    return CLAIMS.resolve(Integer.toString(number));
  }

  private Optional<Path> owner() {
    try {
      return Optional.of(Files.readSymbolicLink(claimFile()));
    } catch (IOException unclaimed) {
      return Optional.empty();
    }
  }

  private boolean isAbandoned() {
    try {
      Path lab = Files.readSymbolicLink(claimFile());
      Instant since = Files.getLastModifiedTime(claimFile(), LinkOption.NOFOLLOW_LINKS).toInstant();
      return (Files.notExists(lab) || since.plus(ABANDONED_AFTER).isBefore(Instant.now()))
          && new ProcessTable(lab).running().isEmpty();
    } catch (IOException unclaimed) {
      return false;
    }
  }

  private boolean portsAreFree() {
    for (int port = firstPort(); port < firstPort() + PORTS; port++) {
      try {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException taken) {
        return false;
      }
    }
    return true;
  }
}
