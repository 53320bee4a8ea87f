package org.highwater.wire.build;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.wire.message.Software;
import org.highwater.wire.tls.WireVersion;

/** Which build of Highwater is running. */
public final class Build {
  private Build() {}

  /**
   * What the build wrote into the file {@code version} beside the jars, such as {@code
   * 0.1.0+20270108.143600.0f1b7579}. Classes that have not been packaged have none.
   */
  public static String version() {
    try {
      URI jar = Build.class.getProtectionDomain().getCodeSource().getLocation().toURI();
      return Files.readString(Path.of(jar).resolveSibling("version")).strip();
    } catch (IOException | URISyntaxException e) {
      return "unpackaged";
    }
  }

  /** As a node tells it to the cluster. */
  public static Software software() {
    return Software.newBuilder().setVersion(version()).setWireVersion(WireVersion.newest()).build();
  }
}
