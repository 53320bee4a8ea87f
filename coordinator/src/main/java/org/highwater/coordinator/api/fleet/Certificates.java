package org.highwater.coordinator.api.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.wire.config.PemFiles;
import org.highwater.wire.link.PeerCertificates;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.Identity;

/**
 * Carries renewals between the holder of the authority's key and the nodes. It is about this
 * coordinator and the switches that are connected to it, and saves nothing in the log. A renewal
 * keeps the node's key, so nothing here is secret, and each node checks what it is given.
 */
public final class Certificates {
  private final Credentials own;
  private final PeerCertificates switches;

  public Certificates(Backend backend) {
    own = backend.config().tls();
    switches = backend.switchCertificates();
  }

  public Reply list(Call call) {
    ObjectNode json = Json.object();
    ArrayNode list = json.putArray("certificates");
    try {
      List<X509Certificate> all = new ArrayList<>(switches.inUse());
      all.addFirst(own.read());
      for (X509Certificate certificate : all) {
        list.addObject()
            .put("name", Identity.of(certificate).name())
            .put("expires_at_ms", certificate.getNotAfter().toInstant().toEpochMilli())
            .put("pem", PemFiles.text(certificate));
      }
    } catch (IOException e) {
      throw new Problem(Problem.Kind.CONFLICT, e.getMessage());
    }
    return Reply.json(json);
  }

  public Reply deliver(Call call) {
    JsonNode texts = RequestBody.of(call, "certificates").json().path("certificates");
    if (!texts.isArray()) {
      throw Problem.malformed("certificates", "must be a list of certificates in PEM form");
    }
    List<X509Certificate> renewals = texts.valueStream().map(Certificates::parse).toList();
    int delivered = switches.send(renewals);
    try {
      PublicKey key = own.read().getPublicKey();
      for (X509Certificate renewal : renewals) {
        if (renewal.getPublicKey().equals(key)) {
          own.renew(renewal);
          delivered++;
        }
      }
    } catch (IOException e) {
      throw new Problem(Problem.Kind.CONFLICT, e.getMessage());
    }
    return Reply.json(Json.object().put("delivered", delivered));
  }

  private static X509Certificate parse(JsonNode text) {
    try {
      return PemFiles.certificate(text.asText().getBytes(UTF_8));
    } catch (IOException e) {
      throw Problem.malformed("certificates", "must be a list of certificates in PEM form");
    }
  }
}
