package org.highwater.cli.cert;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.highwater.identity.Authority;
import picocli.CommandLine.Option;

/** The option {@code --dir}, for commands that need the authority's key or its revocations. */
public final class AuthorityOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The authority's directory, with ca.pem, ca.key and ca.revoked.")
  Path directory;

  /**
   * The directory, if the option was given.
   *
   * @throws IOException if it holds no authority, since a mistyped name would hide its revocations
   */
  public Optional<Path> given() throws IOException {
    if (directory != null && !Files.exists(directory.resolve(Authority.CERTIFICATE_FILE))) {
      throw new IOException(directory + " is not an authority's directory: it has no ca.pem");
    }
    return Optional.ofNullable(directory);
  }

  /** The given directory, or else the working directory. */
  public Path directory() throws IOException {
    return given().orElse(Path.of("."));
  }
}
