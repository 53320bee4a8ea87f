package org.highwater.cli.remote;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.highwater.cli.exit.CommandException;
import org.highwater.client.ClientSettings;
import picocli.CommandLine.Option;

/** Which cluster to talk to, and as whom. Flags come before the environment. */
public final class ConnectionOptions {
  @Option(
      names = {"-c", "--coordinator"},
      split = ",",
      paramLabel = "URL",
      description =
          "The coordinators' APIs; name several for failover. Or $$HIGHWATER_COORDINATORS.")
  List<URI> coordinators;

  // There is no --token: other users of the machine can read a process's arguments.
  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file with your token. Or the token itself in $$HIGHWATER_TOKEN.")
  Path tokenFile;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "A lab's directory or cluster.json, in place of both. Or $$HIGHWATER_CLUSTER.")
  Path cluster;

  @Option(
      names = "--ca",
      paramLabel = "PEM",
      description = "The authority to trust for HTTPS. Or $$HIGHWATER_CA.")
  Path authority;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "15s",
      converter = Durations.class,
      description = "How long to keep trying the coordinators.")
  Duration timeout;

  ClientSettings settings(Map<String, String> environment) throws IOException {
    Function<String, Optional<String>> variable =
        name -> Optional.ofNullable(environment.get("HIGHWATER_" + name)).filter(v -> !v.isBlank());
    List<URI> addresses = coordinators;
    String token = tokenFile == null ? null : Files.readString(tokenFile);
    Path lab = cluster;
    if (lab == null) {
      if (addresses == null && variable.apply("COORDINATORS").isPresent()) {
        String list = variable.apply("COORDINATORS").orElseThrow().strip();
        addresses = Stream.of(list.split("[,\\s]+")).map(URI::create).toList();
      }
      token = token == null ? variable.apply("TOKEN").orElse(null) : token;
      lab = addresses == null ? variable.apply("CLUSTER").map(Path::of).orElse(null) : null;
    }
    if (lab != null) {
      LabCluster opened = LabCluster.read(lab);
      addresses = addresses == null ? opened.apis() : addresses;
      token = token == null ? opened.token() : token;
    }
    if (addresses == null) {
      throw missing(
          "which cluster? Give --coordinator URL or --cluster DIR, or set HIGHWATER_COORDINATORS");
    }
    if (token == null) {
      throw missing("a token is needed: give --token-file FILE, or set HIGHWATER_TOKEN");
    }
    return ClientSettings.of(addresses, token.strip())
        .withAuthority(
            authority != null ? authority : variable.apply("CA").map(Path::of).orElse(null))
        .withTotalTimeout(timeout);
  }

  private static CommandException missing(String message) {
    return new CommandException(ExitCodes.MALFORMED, message);
  }
}
