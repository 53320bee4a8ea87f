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
import org.highwater.identity.NodeCertificate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code revoke} command. Have the cluster refuse certificates from now on. */
@Command(
    name = "revoke",
    description = "Have the cluster refuse certificates from now on. With none, list the revoked.")
final class RevokeCommand extends RemoteCommand {
  @Parameters(
      paramLabel = "PEM|SERIAL",
      description = "A certificate's file, or its serial number in hexadecimal.")
  List<String> certificates;

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    List<String> serials = new ArrayList<>();
    for (String certificate : certificates == null ? List.<String>of() : certificates) {
      boolean isSerial =
          certificate.matches("[\\p{XDigit}:]+") && !Files.exists(Path.of(certificate));
      serials.add(
          isSerial ? certificate : CertCommand.serial(NodeCertificate.read(Path.of(certificate))));
    }
    serials.forEach(
        serial -> client.call(Request.put("/v1/revocations/" + Request.escape(serial), null)));
    JsonNode reply = client.call(Request.get("/v1/revocations"));
    output.table(
        reply,
        reply
            .path("serials")
            .valueStream()
            .map(serial -> object().put("serial", serial.asText()))
            .toList(),
        List.of(Column.text("REVOKED SERIAL", "serial")));
    return 0;
  }
}
