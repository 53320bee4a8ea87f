package org.highwater.cli.cert;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.highwater.cli.exit.CommandException;
import org.highwater.identity.AdminToken;
import org.highwater.identity.Authority;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.disk.DurableFiles;
import org.yaml.snakeyaml.Yaml;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code setup} command. It writes files on this machine, and starts nothing. */
@Command(
    name = "setup",
    description = {
      "Write all that a new cluster's coordinators and its first administrator need.",
      "The coordinators are named hw1, hw2 and so on, and each gets a folder in DIR/coordinators."
    },
    footerHeading = "%nExample:%n",
    footer = "  highwater setup --dir pki hw1.example.net hw2.example.net hw3.example.net")
public final class SetupCommand implements Callable<Integer> {
  private static final int API_PORT = 8400;

  /** The API, the log, the other coordinators and the switches each have one. */
  private static final int PORTS = 4;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The new authority's directory.")
  Path directory;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Where a coordinator keeps its data. A relative one is beside its configuration.")
  String dataDirectory = "/var/lib/highwater";

  @Parameters(
      arity = "1..*",
      paramLabel = "HOST[:PORT]",
      description = "One, three or five. Each takes its port, 8400 by default, and the next three.")
  List<String> machines;

  private record Voter(String name, String host, int port) {
    String address(int offset) {
      return (host.contains(":") ? "[" + host + "]" : host) + ":" + (port + offset);
    }

    String api() {
      return "https://" + address(0);
    }

    Map<String, String> entry() {
      Map<String, String> entry = new LinkedHashMap<>();
      entry.put("name", name);
      entry.put("api", api());
      entry.put("log", address(1));
      entry.put("peer", address(2));
      entry.put("switches", address(3));
      return entry;
    }
  }

  @Override
  public Integer call() throws IOException {
    List<Voter> voters = voters();
    Authority authority = Authority.create(directory);
    Path tokenFile = directory.resolve("admin.token");
    String tokenHash = AdminToken.sha256(AdminToken.generateInto(tokenFile));
    Path authorityFile = directory.resolve(Authority.CERTIFICATE_FILE);
    for (Voter voter : voters) {
      Path folder = directory.resolve("coordinators").resolve(voter.name());
      DurableFiles.createDirectories(folder);
      authority.issueCoordinator(voter.name(), List.of(voter.host()), directory);
      for (String name : List.of(Authority.CERTIFICATE_FILE, voter.name() + ".pem")) {
        DurableFiles.write(folder.resolve(name), Files.readAllBytes(directory.resolve(name)));
      }
      String key = voter.name() + ".key";
      DurableFiles.writePrivate(folder.resolve(key), Files.readAllBytes(directory.resolve(key)));
      DurableFiles.write(
          folder.resolve("coordinator.yaml"), configuration(voter, voters, tokenHash));
      System.out.println(folder + "  goes to /etc/highwater on " + voter.host());
    }
    Path environment = directory.resolve("client.env");
    DurableFiles.write(
        environment,
        """
        export HIGHWATER_COORDINATORS=%s
        export HIGHWATER_CA=%s
        export HIGHWATER_TOKEN="$(cat %s)"
        """
            .formatted(
                quoted(voters.stream().map(Voter::api).collect(Collectors.joining(","))),
                quoted(authorityFile.toAbsolutePath()),
                quoted(tokenFile.toAbsolutePath()))
            .getBytes(UTF_8));
    System.out.println(environment + "  makes a shell the cluster's administrator: source it");
    System.out.println("All else in " + directory + " stays here, and is secret.");
    return 0;
  }

  private List<Voter> voters() {
    if (!List.of(1, 3, 5).contains(machines.size())) {
      throw new CommandException(
          ExitCode.USAGE, "a cluster has one, three or five voters, not " + machines.size());
    }
    List<Voter> voters = new ArrayList<>();
    for (String machine : machines) {
      if (!machine.matches("([A-Za-z0-9][A-Za-z0-9.-]*|\\[[0-9A-Fa-f:.]+])(:[0-9]{1,5})?")) {
        throw new CommandException(
            ExitCode.USAGE, "'" + machine + "' is not HOST or HOST:PORT, with IPv6 in brackets");
      }
      InetSocketAddress address =
          Addresses.hostAndPort(machine.matches(".*:[0-9]+") ? machine : machine + ":" + API_PORT);
      Voter voter =
          new Voter("hw" + (voters.size() + 1), address.getHostString(), address.getPort());
      if (voter.port() == 0
          || voter.port() + PORTS > 1 << Short.SIZE
          || voters.stream()
              .filter(other -> other.host().equalsIgnoreCase(voter.host()))
              .anyMatch(other -> Math.abs(other.port() - voter.port()) < PORTS)) {
        throw new CommandException(
            ExitCode.USAGE,
            machine + " needs four ports in a row, from 1 to 65535, that no other coordinator has");
      }
      voters.add(voter);
    }
    return voters;
  }

  private byte[] configuration(Voter self, List<Voter> voters, String tokenHash) {
    String everywhere = self.host().contains(":") ? "::" : "0.0.0.0";
    String certificate = self.name() + ".pem";
    String key = self.name() + ".key";
    Map<String, Object> file = new LinkedHashMap<>();
    file.put("name", self.name());
    file.put("data_dir", dataDirectory);
    file.put(
        "tls",
        Map.of("authority", Authority.CERTIFICATE_FILE, "certificate", certificate, "key", key));
    file.put("listen", everywhere);
    file.put("coordinators", voters.stream().map(Voter::entry).toList());
    String api = new Voter(self.name(), everywhere, self.port()).address(0);
    file.put("api", Map.of("listen", api, "certificate", certificate, "key", key));
    file.put("admin_token_sha256", tokenHash);
    String heading = "# docs/reference/configuration.md describes every key.\n";
    return (heading + new Yaml().dump(file)).getBytes(UTF_8);
  }

  /** For a POSIX shell. */
  private static String quoted(Object word) {
    return "'" + word.toString().replace("'", "'\\''") + "'";
  }
}
