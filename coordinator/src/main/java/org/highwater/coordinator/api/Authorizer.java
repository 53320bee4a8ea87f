package org.highwater.coordinator.api;

import io.vertx.core.MultiMap;
import java.util.Optional;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.access.TokenLimits;
import org.highwater.coordinator.ledger.TokenBook;
import org.highwater.coordinator.ledger.message.Role;
import org.highwater.coordinator.ledger.message.Token;

/** Decides who is calling, and whether they may. The ledger checks a change's token again. */
final class Authorizer {
  private static final String SCHEME = "Bearer ";

  private final Backend backend;
  private final TokenLimits limits;

  Authorizer(Backend backend, TokenLimits limits) {
    this.backend = backend;
    this.limits = limits;
  }

  /** May block. Returns the call with its token, or throws the problem. */
  Call admit(Call call, Endpoint endpoint) {
    if (endpoint.role() == null) {
      return call;
    }
    String hash =
        bearerHash(call.headers())
            .orElseThrow(() -> unauthenticated("send the header Authorization: Bearer TOKEN"));
    // The status is how an operator learns why a coordinator has not recovered.
    if (!backend.recovered() && !endpoint.path().equals(Endpoints.STATUS)) {
      throw backend.notReady();
    }
    Token token =
        backend
            .lookUp(() -> backend.ledger().tokens().withHash(hash))
            .orElseThrow(() -> unauthenticated("this token is not known"));
    if (!TokenBook.isValid(token, backend.fleet().clusterTimeMs())) {
      throw unauthenticated("this token is revoked or has expired");
    }
    if (!limits.tryRequest(token)) {
      int rate = backend.config().api().requestsPerSecond();
      throw new Problem(Problem.Kind.RATE_LIMITED, "a token may make " + rate + " a second");
    }
    if (token.getRole().compareTo(endpoint.role()) < 0) {
      throw new Problem(
          Problem.Kind.FORBIDDEN, "this needs the role " + Tokens.label(endpoint.role()));
    }
    return call.by(token);
  }

  /** Never blocks, so it can decide how much of a body to read. */
  boolean isKnownAdministrator(MultiMap headers) {
    return bearerHash(headers)
        .flatMap(backend.ledger().tokens()::withHash)
        .filter(token -> TokenBook.isValid(token, backend.fleet().clusterTimeMs()))
        .filter(token -> token.getRole() == Role.ADMINISTRATOR)
        .isPresent();
  }

  private static Optional<String> bearerHash(MultiMap headers) {
    return Optional.ofNullable(headers.get("Authorization"))
        .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
        .map(header -> Secrets.sha256(header.substring(SCHEME.length()).strip()));
  }

  private static Problem unauthenticated(String detail) {
    return new Problem(Problem.Kind.UNAUTHENTICATED, detail);
  }
}
