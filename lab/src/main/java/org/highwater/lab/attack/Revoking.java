package org.highwater.lab.attack;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import org.highwater.client.Request;
import org.highwater.core.revocation.Revocation;
import org.highwater.identity.Authority;
import org.highwater.identity.NodeCertificate;
import org.highwater.wire.tls.Credentials;

/** An administrator's answer to a stolen key. */
public final class Revoking {
  private Revoking() {}

  /** The API's request that revokes that key's certificate. */
  public static Request request(Authority authority, Credentials stolen) throws IOException {
    Revocation signed =
        authority.revoke(NodeCertificate.read(stolen.certificate()).identity().serial());
    return Request.put(
        "/v1/revocations/" + signed.hex(),
        JsonNodeFactory.instance.objectNode().put("signature", signed.signature()));
  }
}
