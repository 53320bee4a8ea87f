package org.highwater.system.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import org.highwater.system.support.Shell;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/** Installed copies of this build, and of a next release whose wire differs. */
final class Builds {
  static final String NEXT_VERSION = "0.2.0+next";
  static final int NEXT_WIRE = WireVersion.newest() + 1;

  private Builds() {}

  static Path present() {
    return Shell.ROOT.resolve("lab/target/lib");
  }

  /**
   * Compiles a release that also speaks the next wire version. In that, a switch's status has a
   * kind of its own, on which this build hangs up. The switch counts them as the event {@code
   * new_statuses}.
   */
  static Path next(Path directory) throws IOException {
    Path lib = Files.createDirectories(directory.resolve("lib"));
    for (Path file : DurableFiles.children(present())) {
      if (file.getFileName().toString().startsWith("highwater-")) {
        Files.copy(file, lib.resolve(file.getFileName()));
      } else if (file.toString().endsWith(".jar")) {
        Files.createSymbolicLink(lib.resolve(file.getFileName()), file);
      }
    }
    Files.writeString(lib.resolve("version"), NEXT_VERSION);
    change(
        lib,
        "wire",
        "tls/WireVersion",
        "List.of(%d, %d)".formatted(WireVersion.oldest(), WireVersion.newest()),
        "List.of(%d, %d)".formatted(NEXT_WIRE - 1, NEXT_WIRE));
    change(
        lib,
        "wire",
        "codec/Messages",
        "message[0] != CONTROL",
        "(message[0] != CONTROL && message[0] != 99)");
    change(
        lib,
        "agent",
        "uplink/Uplink",
        "setStatus(status).build());",
        """
        setStatus(status).build());
        if (route.greeting.getWireVersion() >= %d) {
          bytes[0] = 99;
          events.count("new_statuses");
        }
        """
            .formatted(NEXT_WIRE));
    return lib;
  }

  private static void change(Path lib, String module, String type, String from, String to)
      throws IOException {
    String name = "org/highwater/" + module + "/" + type + ".java";
    String source = Files.readString(Shell.ROOT.resolve(module + "/src/main/java/" + name));
    assertThat(source).containsOnlyOnce(from);
    Path classes = Files.createTempDirectory(lib.getParent(), module);
    Files.createDirectories(classes.resolve(name).getParent());
    Files.writeString(classes.resolve(name), source.replace(from, to));
    List<String> jars =
        DurableFiles.children(lib).stream()
            .map(Path::toString)
            .filter(one -> one.endsWith(".jar"))
            .toList();
    String classPath =
        String.join(":", jars)
            + ":"
            + Nullable.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    run(
        "javac",
        "-proc:none",
        "-implicit:none",
        "-nowarn",
        "-cp",
        classPath,
        classes.resolve(name).toString());
    String jar =
        jars.stream()
            .filter(one -> one.contains("/lib/highwater-" + module + "-"))
            .findAny()
            .orElseThrow();
    run("jar", "--update", "--file", jar, "-C", classes.toString(), "org");
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .as(tool)
        .isZero();
  }
}
