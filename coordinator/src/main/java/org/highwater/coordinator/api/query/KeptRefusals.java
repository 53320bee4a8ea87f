package org.highwater.coordinator.api.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.util.Optional;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.core.json.QueryJson;
import org.highwater.state.model.RequestIds;

/**
 * The replies to refused submissions, which the log keeps with their idempotency keys. A retry gets
 * the first one's figures and offers, whatever the traffic and the plan have become.
 */
final class KeptRefusals {
  private KeptRefusals() {}

  static ByteString pack(Problem refusal) {
    return ByteString.copyFrom(Zstd.compress(Json.bytes(refusal.document())));
  }

  /** The refusal of the caller's submission with this key, as far as this coordinator knows. */
  static Optional<Problem> find(Backend backend, Call call, String key) {
    return backend
        .state()
        .outcomes()
        .replyTo(RequestIds.ofRefusal(call.token().getOwner(), key))
        .map(reply -> of((ObjectNode) QueryJson.readTree(Zstd.decompress(reply.toByteArray()))));
  }

  /** The problem that has this document. */
  static Problem of(ObjectNode document) {
    boolean isOfQuota = document.path("code").asText().equals(Problem.Kind.OVER_QUOTA.code());
    return new Problem(
            isOfQuota ? Problem.Kind.OVER_QUOTA : Problem.Kind.DOES_NOT_FIT,
            document.path("detail").asText())
        .with(document);
  }
}
