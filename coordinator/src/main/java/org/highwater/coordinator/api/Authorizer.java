package org.highwater.coordinator.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.vertx.core.MultiMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.access.TokenLimits;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.endpoint.Endpoint;
import org.highwater.coordinator.api.endpoint.Endpoints;
import org.highwater.coordinator.api.endpoint.Tokens;
import org.highwater.state.machine.TokenState;
import org.highwater.state.message.Token;

/**
 * Decides who is calling, and whether they may. The replicated state checks a change's token again.
 */
final class Authorizer {
  private static final String SCHEME = "Bearer ";

  /**
   * So many requests may wait at once to learn whether their token is new or false. Chosen, not
   * measured: an eighth of the connections without a token.
   */
  private static final int MAX_UNKNOWN_TOKENS = 256;

  private final Semaphore unknownTokens = new Semaphore(MAX_UNKNOWN_TOKENS);
  private final Backend backend;
  private final TokenLimits limits;

  Authorizer(Backend backend, TokenLimits limits) {
    this.backend = backend;
    this.limits = limits;
  }

  /**
   * Never blocks, and reads only the headers, so that no body is kept for a caller who is refused.
   *
   * @return the caller's token, or null if the endpoint needs none; it fails with a {@link Problem}
   */
  CompletableFuture<Token> identify(MultiMap headers, Endpoint endpoint) {
    if (endpoint.role() == null) {
      return CompletableFuture.completedFuture(null);
    }
    Optional<String> hash = bearerHash(headers);
    if (hash.isEmpty()) {
      return failedFuture(unauthenticated("send the header Authorization: Bearer TOKEN"));
    }
    // The status is how an operator learns why a coordinator has not recovered.
    boolean isServed = endpoint.enrolsOrRetires() ? backend.log().recovered() : backend.recovered();
    if ((!isServed && !endpoint.path().equals(Endpoints.STATUS))
        || (!endpoint.isNeededInAnOutage() && backend.mayHaveMissedRevocations())) {
      return failedFuture(backend.notReady());
    }
    return backend
        .state()
        .tokens()
        .withHash(hash.get())
        .filter(token -> !token.getSuspended())
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> findOnceCaughtUp(hash.get()))
        .thenApply(token -> check(token, endpoint));
  }

  /** The token may have been issued or enabled a moment ago, by way of another coordinator. */
  private CompletableFuture<Token> findOnceCaughtUp(String hash) {
    if (!backend.isReady()) {
      return failedFuture(backend.notReady());
    }
    if (!unknownTokens.tryAcquire()) {
      return failedFuture(new Problem(Problem.Kind.OVERLOADED, "too many tokens are not known"));
    }
    return backend
        .submitter()
        .catchUp()
        .handle(
            (caughtUp, failure) -> {
              unknownTokens.release();
              if (failure != null) {
                throw new Problem(Problem.Kind.UNAVAILABLE, failure.getMessage());
              }
              backend.requireWholeLog();
              return backend
                  .state()
                  .tokens()
                  .withHash(hash)
                  .orElseThrow(() -> unauthenticated("this token is not known"));
            });
  }

  private Token check(Token token, Endpoint endpoint) {
    if (token.getSuspended()) {
      throw unauthenticated(
          "this token is suspended since the cluster was recovered or restored: ask an administrator to run \"highwater token enable %s\""
              .formatted(token.getId()));
    }
    // The status says why a coordinator is not ready, so for that its own clock must do.
    // So it does for a default expiry, which nobody needs to the second.
    boolean needsTime =
        token.getExpiresAtMs() != 0
            && !token.getExpiresByDefault()
            && token.getRevokedAtMs() == 0
            && !endpoint.path().equals(Endpoints.STATUS);
    long nowMs =
        needsTime
            ? backend.timeToCompareWith(token.getExpiresAtMs())
            : backend.fleet().clusterTimeMs();
    if (!TokenState.isValid(token, nowMs)) {
      throw unauthenticated("this token is revoked or has expired");
    }
    if (!limits.tryRequest(token)) {
      int rate = backend.config().api().requestsPerSecond();
      throw new Problem(Problem.Kind.RATE_LIMITED, "a token may make " + rate + " a second");
    }
    if (token.getRole().compareTo(endpoint.role()) < 0) {
      throw new Problem(
          Problem.Kind.FORBIDDEN,
          "this needs the role " + Tokens.label(requireNonNull(endpoint.role())));
    }
    return token;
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
