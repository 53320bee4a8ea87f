package org.highwater.cli.cert;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.identity.Authority;
import org.highwater.identity.NodeCertificate;
import org.highwater.identity.RevocationList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code revoke} command. Have the cluster refuse certificates from now on. */
@Command(
    name = "revoke",
    description = "Have the cluster refuse certificates from now on. With none, list the revoked.")
final class RevokeCommand extends RemoteCommand {
  @Parameters(
      paramLabel = "PEM|SERIAL",
      description = "A certificate's file, or its serial number in hexadecimal.")
  List<String> certificates = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "The authority's directory, whose ca.revoked keeps them for a restore; with none given, all that are revoked. Default: that of the files, if ca.key is there.")
  Path directory;

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    List<String> serials = new ArrayList<>();
    for (String certificate : certificates) {
      boolean isSerial =
          certificate.matches("[\\p{XDigit}:]+") && !Files.exists(Path.of(certificate));
      serials.add(
          isSerial ? certificate : CertCommand.serial(NodeCertificate.read(Path.of(certificate))));
    }
    serials.forEach(
        serial -> client.call(Request.put("/v1/revocations/" + Request.escape(serial), null)));
    JsonNode reply = client.call(Request.get("/v1/revocations"));
    List<String> revoked = reply.path("serials").valueStream().map(JsonNode::asText).toList();
    output.table(
        reply,
        revoked.stream().map(serial -> object().put("serial", serial)).toList(),
        List.of(Column.text("REVOKED SERIAL", "serial")));
    // The cluster's whole list is saved only on request, since a thief may have added to it.
    List<String> kept =
        serials.isEmpty()
            ? revoked
            : serials.stream().map(serial -> serial.replace(":", "")).toList();
    for (Path authority : authorityDirectories()) {
      try {
        new RevocationList(authority.resolve(Authority.CERTIFICATE_FILE)).add(kept);
      } catch (IOException e) {
        output.note("These are revoked, but the list was not saved for a restore: " + e);
      }
    }
    return 0;
  }

  private List<Path> authorityDirectories() {
    return directory != null
        ? List.of(directory)
        : certificates.stream()
            .map(file -> Path.of(file).toAbsolutePath().resolveSibling(""))
            .distinct()
            .filter(Authority::isIn)
            .toList();
  }
}
