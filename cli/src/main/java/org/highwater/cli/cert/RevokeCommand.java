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
import org.highwater.core.revocation.Revocation;
import org.highwater.identity.Authority;
import org.highwater.identity.NodeCertificate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code revoke} command. Have every node refuse certificates from now on. */
@Command(
    name = "revoke",
    description = {
      "Have every node refuse certificates from now on. With none, list the revoked.",
      "It signs with the ca.key in --dir, or else beside the files, beside --ca, or in the working directory."
    })
final class RevokeCommand extends RemoteCommand {
  @Parameters(
      paramLabel = "PEM|SERIAL",
      description = "A certificate's file, or its serial number in hexadecimal.")
  List<String> certificates = new ArrayList<>();

  @Mixin AuthorityOption authority;

  @Option(
      names = "--sign-listed",
      description =
          "Also sign those that the list shows as unsigned. Not after a coordinator's key was stolen.")
  boolean signsListed;

  @Override
  protected int run(HighwaterClient client, Output output) throws IOException {
    List<String> serials = new ArrayList<>();
    for (String certificate : certificates) {
      serials.add(
          isSerial(certificate)
              ? certificate
              : CertCommand.serial(NodeCertificate.read(Path.of(certificate))));
    }
    if (signsListed) {
      serials.addAll(texts(client.call(Request.get("/v1/revocations")).path("unsigned")));
    }
    Path directory =
        authority.directory(
            client, certificates.stream().filter(one -> !isSerial(one)).map(Path::of).toList());
    // Even an empty list is saved, since a restore asks for that file.
    if (!serials.isEmpty() || (signsListed && Authority.isIn(directory))) {
      revoke(serials, directory, client, output);
    }
    JsonNode reply = client.call(Request.get("/v1/revocations"));
    List<String> unsigned = texts(reply.path("unsigned"));
    output.table(
        reply,
        texts(reply.path("serials")).stream()
            .map(serial -> object().put("serial", serial).put("signed", !unsigned.contains(serial)))
            .toList(),
        List.of(Column.text("REVOKED SERIAL", "serial"), Column.yesOrNo("SIGNED", "signed")));
    return 0;
  }

  /** The list is saved first, so that a restore has the revocations even if no cluster answers. */
  private void revoke(List<String> serials, Path directory, HighwaterClient client, Output output)
      throws IOException {
    List<Revocation> signed = AuthorityOption.sign(directory, serials);
    try {
      AuthorityOption.listIn(directory).add(signed);
      output.note("Signed, and saved in ca.revoked for a restore or a forced start.");
    } catch (IOException e) {
      output.note("The list was not saved for a restore: " + e);
    }
    for (Revocation one : signed) {
      client.call(
          Request.put("/v1/revocations/" + one.hex(), object().put("signature", one.signature())));
    }
  }

  private static boolean isSerial(String certificate) {
    return certificate.matches(":*\\p{XDigit}[\\p{XDigit}:]{0,63}")
        && !Files.exists(Path.of(certificate));
  }

  private static List<String> texts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
