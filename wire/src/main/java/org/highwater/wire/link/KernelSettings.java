package org.highwater.wire.link;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What Linux's TCP needs to send a merge's burst to another site in one trip. The package installs
 * the same settings, from {@code deploy/sysctl}. journal/warm-links.md has what each gains.
 */
public final class KernelSettings {
  /** One line of {@code sysctl.conf}. */
  public record Setting(String name, String value) {
    /** Its file under that root, which is {@code /proc/sys} on a running system. */
    public Path fileIn(Path root) {
      return root.resolve(name.replace('.', '/'));
    }

    @Override
    public String toString() {
      return name + " = " + value;
    }
  }

  public static final Path ROOT = Path.of("/proc/sys");

  /** A link that is idle between two closes would otherwise begin each merge in slow start. */
  private static final Setting STAY_WARM = new Setting("net.ipv4.tcp_slow_start_after_idle", "0");

  /** CUBIC takes each lost packet for congestion, and then sends 2 MB a second across 90 ms. */
  private static final Setting IGNORE_STRAY_LOSS =
      new Setting("net.ipv4.tcp_congestion_control", "bbr");

  /** A socket sends no more in a round trip than its buffer holds, and the receiver's. */
  private static final List<Setting> BUFFERS =
      List.of(
          new Setting("net.ipv4.tcp_wmem", "4096 16384 33554432"),
          new Setting("net.ipv4.tcp_rmem", "4096 131072 33554432"));

  public static final List<Setting> WANTED =
      List.of(STAY_WARM, IGNORE_STRAY_LOSS, BUFFERS.getFirst(), BUFFERS.getLast());

  private KernelSettings() {}

  /** Those that the system lacks. A larger buffer will do, and a system without them lacks none. */
  public static List<Setting> lacking(Path root) {
    return WANTED.stream().filter(wanted -> !isMet(wanted, root)).toList();
  }

  private static boolean isMet(Setting wanted, Path root) {
    try {
      String present = Files.readAllLines(wanted.fileIn(root)).getFirst().strip();
      return BUFFERS.contains(wanted)
          ? lastNumber(present) >= lastNumber(wanted.value())
          : present.equals(wanted.value());
    } catch (IOException notLinux) {
      return true;
    }
  }

  private static long lastNumber(String value) {
    return Long.parseLong(List.of(value.strip().split("\\s+", -1)).getLast());
  }
}
