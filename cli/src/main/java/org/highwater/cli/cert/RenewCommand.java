package org.highwater.cli.cert;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.HighwaterException;
import org.highwater.client.Request;
import org.highwater.identity.Authority;
import org.highwater.identity.NodeCertificate;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.disk.DurableFiles;
import org.highwater.wire.tls.Identity;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code cert renew} command. */
@Command(
    name = "renew",
    description = {
      "Renew the running nodes' certificates that have under a third of their life left.",
      "The coordinators deliver them, and no node restarts. Run it daily where ca.key is."
    })
final class RenewCommand extends RemoteCommand {
  /** About 70 kB, well within the API's default limit on a request. */
  private static final int CERTIFICATES_A_REQUEST = 100;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The authority's directory.")
  Path directory;

  @Option(names = "--all", description = "Also those that are not due.")
  boolean all;

  private final Map<Identity, X509Certificate> renewals = new HashMap<>();

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    Authority authority = Authority.load(directory);
    int exitCode = 0;
    for (JsonNode coordinator : bestView(client).path("coordinators")) {
      try {
        renewAt(URI.create(coordinator.path("api").asText()), client, authority);
      } catch (HighwaterException e) {
        if (ExitCodes.of(e) == ExitCodes.DENIED) {
          throw e;
        }
        output.note(coordinator.path("name").asText() + ": " + e.getMessage());
        exitCode = ExitCodes.ATTENTION;
      }
    }
    replaceCopies();
    ObjectNode json = object();
    ArrayNode names = json.putArray("renewed");
    renewals.keySet().stream().map(Identity::name).sorted().forEach(names::add);
    output.done(
        "Renewed " + Figures.count(names.size(), "certificate", "certificates") + ".",
        json.put("count", names.size()),
        Column.number("RENEWED", "count"));
    return exitCode;
  }

  private void renewAt(URI api, HighwaterClient client, Authority authority) throws IOException {
    List<String> due = new ArrayList<>();
    for (JsonNode each :
        client.sendTo(api, Request.get("/v1/certificates")).orThrow().json().path("certificates")) {
      X509Certificate inUse = PemFiles.certificate(each.path("pem").asText().getBytes(UTF_8));
      Identity node = Identity.of(inUse);
      if (all || Authority.isDueForRenewal(inUse)) {
        X509Certificate renewal = renewals.get(node);
        if (renewal == null) {
          renewal = authority.renew(inUse);
          renewals.put(node, renewal);
        }
        due.add(PemFiles.text(renewal));
      }
    }
    for (List<String> some :
        due.stream().gather(Gatherers.windowFixed(CERTIFICATES_A_REQUEST)).toList()) {
      ObjectNode body = object();
      some.forEach(body.putArray("certificates")::add);
      client.sendTo(api, Request.post("/v1/certificates", body)).orThrow();
    }
  }

  /** So that a node which is set up again from this directory does not get an expired one. */
  private void replaceCopies() throws IOException {
    Set<String> names =
        renewals.keySet().stream().map(node -> node.name() + ".pem").collect(Collectors.toSet());
    for (Path file : DurableFiles.tree(directory.toRealPath())) {
      if (names.contains(String.valueOf(file.getFileName()))) {
        X509Certificate renewal = renewals.get(NodeCertificate.read(file).identity());
        if (renewal != null) {
          DurableFiles.write(file, PemFiles.text(renewal).getBytes(UTF_8));
        }
      }
    }
  }
}
