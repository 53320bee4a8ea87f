package org.highwater.lab.launch;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One lab's share of the machine: a block of ports and a subnet. The claim, a link to the lab's
 * directory, keeps other labs off a killed coordinator's ports. The ports lie below the ephemeral
 * range, which keeps outgoing connections off them.
 */
record PortBlock(int number) {
  static final int PORTS = 100;
  private static final int COUNT = 150;
  private static final int FIRST_PORT = 17_000;
  private static final Duration ABANDONED_AFTER = Duration.ofHours(1);
  private static final Path CLAIMS =
      Path.of(
          System.getProperty("java.io.tmpdir"),
          "highwater-labs-" + System.getProperty("user.name"));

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
    throw new IOException("no free block of ports from " + FIRST_PORT + " up: see " + CLAIMS);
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
    return FIRST_PORT + number * PORTS;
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
