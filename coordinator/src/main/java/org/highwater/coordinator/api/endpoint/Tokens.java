package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.access.TokenTerms;
import org.highwater.coordinator.api.call.ArrayReply;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.state.machine.AuditLog;
import org.highwater.state.machine.TokenState;
import org.highwater.state.message.AuditEntry;
import org.highwater.state.message.Command;
import org.highwater.state.message.Role;
import org.highwater.state.message.Token;
import org.highwater.state.model.QuotaUse;

/** Tokens, and the record of what was done with them. */
public final class Tokens {
  /** A year, as for certificates. */
  private static final int DEFAULT_LIFE_SECONDS = 365 * 86_400;

  /** Chosen, not measured: a few screens. */
  private static final int DEFAULT_AUDIT_ENTRIES = 100;

  /** Chosen, not measured: a reply of a few megabytes. */
  private static final int MAX_AUDIT_ENTRIES = 10_000;

  private final Backend backend;

  Tokens(Backend backend) {
    this.backend = backend;
  }

  Reply me(Call call) {
    QuotaUse usage = backend.state().queries().quotaUseOf(call.token().getOwner());
    ObjectNode json = view(call.token());
    json.putObject("usage").put("queries", usage.queries()).put("share", usage.share());
    return Reply.json(json);
  }

  /** Each console reads the count in its status, and leaves once that has risen. */
  Reply signOut(Call call) {
    backend.requireUpgradeFromWire9();
    backend.change(call, Command.newBuilder().setSignOut(true));
    backend.catchUp();
    return Reply.json(Json.object());
  }

  Reply list(Call call) {
    backend.catchUp();
    return ArrayReply.of(
        "tokens", backend.state().tokens().all().stream().map(Tokens::view).iterator());
  }

  /**
   * The secret is in this reply and nowhere else: only its hash goes to the log. So that a retry
   * can be given it too, it is derived from the caller's own secret, the idempotency key and a salt
   * in the log.
   */
  Reply issue(Call call) {
    RequestBody body =
        RequestBody.of(
            call,
            "owner",
            "role",
            "max_queries",
            "max_share",
            "unlimited",
            "expires_in_seconds",
            "never_expires");
    if (!body.text("owner").matches(TokenTerms.OWNER)) {
      throw Problem.malformed("owner", "must be up to 64 letters, digits and . @ + - _");
    }
    String salt = call.idempotencyKey().isEmpty() ? "" : Secrets.sha256(Secrets.newToken());
    String secret = salt.isEmpty() ? Secrets.newToken() : derivedSecret(call, salt);
    String hash = Secrets.sha256(secret);
    long nowMs = backend.knownTimeMs();
    boolean lasts = body.flag("never_expires", false);
    boolean hasExpiry = body.json().hasNonNull("expires_in_seconds");
    if (lasts && hasExpiry) {
      throw Problem.malformed("never_expires", "cannot go with expires_in_seconds");
    }
    int lifeSeconds = body.count("expires_in_seconds", DEFAULT_LIFE_SECONDS);
    Token token =
        Token.newBuilder()
            .setId(TokenState.idFor(hash))
            .setSha256(hash)
            .setSalt(salt)
            .setOwner(body.text("owner"))
            .setRole(role(body.text("role")))
            .setUnlimited(body.flag("unlimited", false))
            .setMaxQueries(body.count("max_queries", TokenTerms.DEFAULT_MAX_QUERIES))
            .setMaxShare(body.positive("max_share", TokenTerms.DEFAULT_MAX_SHARE))
            .setCreatedAtMs(nowMs)
            .setExpiresByDefault(!lasts && !hasExpiry)
            .setExpiresAtMs(lasts ? 0 : nowMs + lifeSeconds * 1000L)
            .build();
    String firstSalt =
        backend.change(call, Command.newBuilder().setIssueToken(token)).getTokenSalt();
    if (!firstSalt.equals(salt)) {
      secret = derivedSecret(call, firstSalt);
      String firstHash = Secrets.sha256(secret);
      token = backend.lookUp(() -> backend.state().tokens().withHash(firstHash)).orElseThrow();
    }
    // A retry is told what the first attempt was, whatever has become of the token since.
    Token issued = token.toBuilder().clearRevokedAtMs().build();
    return Reply.json(view(issued).put("token", secret)).withStatus(201);
  }

  private static String derivedSecret(Call call, String salt) {
    String callersSecret = call.headers().get("Authorization").substring("Bearer".length()).strip();
    return Secrets.derivedToken(callersSecret, salt + call.idempotencyKey());
  }

  /** A revoked token never changes again, so its reply need not be kept. */
  Reply revoke(Call call) {
    backend.change(call, Command.newBuilder().setRevokeToken(id(call)));
    return Reply.json(present(call));
  }

  Reply enable(Call call) {
    Command.Builder command = Command.newBuilder().setEnableToken(id(call));
    backend.change(call, command);
    return Reply.json(backend.firstReply(call, command, () -> present(call)));
  }

  /** A sign-on's token is forgotten when it expires, which may be before a retry. */
  private ObjectNode present(Call call) {
    backend.catchUp();
    return view(
        backend
            .state()
            .tokens()
            .withId(id(call))
            .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "no token " + id(call))));
  }

  private static String id(Call call) {
    String id = call.pathParameter("id");
    if (!id.matches("t-\\p{XDigit}{12}")) {
      // Not repeated in the reply or the audit log, as it may be a secret given by mistake.
      throw Problem.malformed("id", "must be a token's id, such as t-0123456789ab");
    }
    return id;
  }

  /** Oldest first; without {@code after}, the newest entries. */
  Reply audit(Call call) {
    long asked = call.number("limit").orElse(DEFAULT_AUDIT_ENTRIES);
    int limit = (int) Math.max(1, Math.min(MAX_AUDIT_ENTRIES, asked));
    backend.catchUp();
    AuditLog audit = backend.state().audit();
    long after = call.number("after").orElse(audit.sequenceBeforeNewest(limit));
    return Reply.inItsTurn(() -> pageOf(audit.after(after, limit)));
  }

  private static Reply pageOf(List<AuditEntry> page) {
    ObjectNode json = Json.object();
    ArrayNode entries = json.putArray("entries");
    for (AuditEntry entry : page) {
      ObjectNode row =
          entries
              .addObject()
              .put("sequence", entry.getSequence())
              .put("time_ms", entry.getTimeMs())
              .put("owner", entry.getOwner())
              .put("token_id", entry.getToken())
              .put("address", entry.getAddress())
              .put("action", entry.getAction())
              .put("subject", entry.getSubject())
              .put("outcome", label(entry.getCode()));
      putPerson(row, entry.getPerson(), entry.getPersonId());
    }
    return Reply.json(json);
  }

  private static void putPerson(ObjectNode json, String name, String id) {
    if (!name.isEmpty()) {
      json.put("person", name);
    }
    if (!id.isEmpty()) {
      json.put("person_id", id);
    }
  }

  public static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static Role role(String text) {
    return TokenTerms.role(text)
        .orElseThrow(() -> Problem.malformed("role", "must be viewer, operator or administrator"));
  }

  private static ObjectNode view(Token token) {
    ObjectNode json =
        Json.object()
            .put("id", token.getId())
            .put("owner", token.getOwner())
            .put("role", label(token.getRole()))
            .put("unlimited", token.getUnlimited())
            .put("created_at_ms", token.getCreatedAtMs());
    if (!token.getUnlimited()) {
      json.put("max_queries", token.getMaxQueries()).put("max_share", token.getMaxShare());
    }
    if (token.getExpiresAtMs() != 0) {
      json.put("expires_at_ms", token.getExpiresAtMs());
    }
    putPerson(json, token.getPerson(), token.getPersonId());
    if (token.getSuspended()) {
      json.put("suspended", true);
    }
    if (token.getRevokedAtMs() != 0) {
      json.put("revoked_at_ms", token.getRevokedAtMs());
    }
    return json;
  }
}
