package org.highwater.cli.cert;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.cli.exit.CommandException;
import org.highwater.client.HighwaterClient;
import org.highwater.core.revocation.Revocation;
import org.highwater.identity.Authority;
import org.highwater.identity.RevocationList;
import org.highwater.wire.tls.Serials;
import picocli.CommandLine.ExitCode;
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

  /**
   * The given directory. Without one, it looks for the authority's key, and then for its
   * revocations: beside these files, beside the certificate that the client trusts, and in the
   * working directory.
   */
  public Path directory(HighwaterClient client, List<Path> files) throws IOException {
    Stream<Path> candidates =
        Stream.concat(files.stream(), Stream.ofNullable(client.settings().authority()))
            .map(file -> file.toAbsolutePath().resolveSibling(""));
    List<Path> all = Stream.concat(candidates, Stream.of(Path.of("."))).toList();
    return given()
        .or(() -> all.stream().filter(Authority::isIn).findFirst())
        .or(() -> all.stream().filter(one -> listIn(one).isAtHand()).findFirst())
        .orElse(all.getLast());
  }

  /** The file ca.revoked in an authority's directory. */
  public static RevocationList listIn(Path directory) {
    return new RevocationList(directory.resolve(Authority.CERTIFICATE_FILE));
  }

  /** Signs a revocation of each serial number, with the key in that directory. */
  public static List<Revocation> sign(Path directory, Collection<String> serials)
      throws IOException {
    List<Revocation> signed = new ArrayList<>();
    for (String serial : serials) {
      if (!Authority.isIn(directory)) {
        throw new CommandException(
            ExitCode.USAGE,
            "the authority must sign each revocation: give the directory of its ca.key as --dir");
      }
      signed.add(Authority.load(directory).revoke(Serials.parse(serial.replace(":", ""))));
    }
    return signed;
  }
}
