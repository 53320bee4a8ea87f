package org.highwater.system.support;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;

/** The example configurations, moved to ports of this machine. */
public final class ShippedExamples {
  private ShippedExamples() {}

  public static String read(String name, List<Integer> ports) throws IOException {
    String text = Files.readString(Shell.ROOT.resolve("deploy/examples").resolve(name));
    for (int i = 0; i < ports.size(); i++) {
      text =
          text.replace(
              "hw" + (1 + i / 4) + ".example.net:840" + i % 4, "localhost:" + ports.get(i));
    }
    return text;
  }

  /** Below both the labs' and the ephemeral ones. */
  public static List<Integer> freePorts(int count) {
    int first = 6_000 + (int) (ProcessHandle.current().pid() % 190) * 20;
    return Stream.iterate(first, port -> port + 1)
        .filter(ShippedExamples::isFree)
        .limit(count)
        .toList();
  }

  private static boolean isFree(int port) {
    try (ServerSocket probe = new ServerSocket(port)) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
