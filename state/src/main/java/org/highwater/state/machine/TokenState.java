package org.highwater.state.machine;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.Role;
import org.highwater.state.message.Token;

/** The API's tokens, as hashes. Any thread may call the public methods. */
public final class TokenState {
  private final Map<String, Token> byId = new ConcurrentHashMap<>();
  private final Map<String, Token> byHash = new ConcurrentHashMap<>();
  private long savedBytes;

  TokenState(List<Token> saved) {
    saved.forEach(this::put);
  }

  /** Revoked and expired ones too. */
  public Optional<Token> withHash(String sha256) {
    return Optional.ofNullable(byHash.get(sha256));
  }

  /** Oldest first, revoked and expired ones too. */
  public List<Token> all() {
    return byId.values().stream()
        .sorted(Comparator.comparingLong(Token::getCreatedAtMs).thenComparing(Token::getId))
        .toList();
  }

  public static boolean isValid(Token token, long nowMs) {
    return token.getRevokedAtMs() == 0
        && !token.getSuspended()
        && (token.getExpiresAtMs() == 0 || nowMs < token.getExpiresAtMs());
  }

  /** A token's public name, which reveals nothing useful about a token of 256 random bits. */
  public static String idFor(String sha256) {
    return "t-" + sha256.substring(0, 12);
  }

  public Optional<Token> withId(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  void issue(Token token) {
    if (byId.containsKey(token.getId())) {
      throw new CommandRejectedException(
          Code.CONFLICT, "there is already a token " + token.getId());
    }
    put(token.toBuilder().clearSalt().build());
  }

  void revoke(String id, long nowMs) {
    Token token = require(id);
    if (isLastAdministrator(token)) {
      put(successor(nowMs).toBuilder().clearExpiresAtMs().clearExpiresByDefault().build());
    }
    if (token.getRevokedAtMs() == 0) {
      put(token.toBuilder().clearSuspended().setRevokedAtMs(nowMs).build());
    }
  }

  /** A person gets a token at each sign-on, and so at each coordinator's address. */
  void signOut(Token caller) {
    String person = caller.getPersonId();
    all().stream()
        .filter(
            one ->
                one.getId().equals(caller.getId())
                    || (!person.isEmpty() && one.getPersonId().equals(person)))
        .forEach(one -> put(one.toBuilder().setSignOuts(one.getSignOuts() + 1).build()));
  }

  /** Forgets the tokens of sign-ons that have expired. */
  void forgetSignOns(long nowMs) {
    Predicate<Token> isOver =
        token -> !token.getPerson().isEmpty() && token.getExpiresAtMs() <= nowMs;
    byId.values().removeIf(isOver);
    byHash.values().removeIf(isOver);
  }

  /**
   * Forgets the tokens that have been expired or revoked for longest. Administrators' tokens
   * without an expiry go last, since {@link #restoreRevocations} needs to know of a cluster's first
   * token.
   */
  void forgetDeadBeyond(int kept, long nowMs) {
    List<Token> forgotten =
        byId.values().stream()
            .filter(token -> token.getPerson().isEmpty() && endMs(token) <= nowMs)
            .sorted(
                Comparator.comparing(
                        (Token token) ->
                            token.getRole() == Role.ADMINISTRATOR && token.getExpiresAtMs() == 0)
                    .thenComparingLong(TokenState::endMs)
                    .thenComparing(Token::getId)
                    .reversed())
            .skip(kept)
            .toList();
    for (Token token : forgotten) {
      byId.remove(token.getId());
      byHash.remove(token.getSha256());
      savedBytes -= bytesInBackup(token);
    }
  }

  private static long endMs(Token token) {
    return LongStream.of(token.getRevokedAtMs(), token.getExpiresAtMs())
        .filter(ms -> ms != 0)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The backup with its tokens suspended, since any of them may have been revoked after it. */
  public static Backup suspendedIn(Backup backup) {
    return backup.toBuilder()
        .clearTokens()
        .addAllTokens(backup.getTokensList().stream().map(TokenState::suspended).toList())
        .build();
  }

  void suspendAll() {
    all().forEach(token -> put(suspended(token)));
  }

  private static Token suspended(Token token) {
    return token.toBuilder().setSuspended(token.getRevokedAtMs() == 0).build();
  }

  void enable(String id) {
    Token token = require(id);
    if (token.getRevokedAtMs() != 0) {
      throw new CommandRejectedException(Code.CONFLICT, id + " is revoked, which is for good");
    }
    put(token.toBuilder().clearSuspended().build());
  }

  private Token require(String id) {
    return withId(id)
        .orElseThrow(() -> new CommandRejectedException(Code.NOT_FOUND, "no token " + id));
  }

  /** Whether this token is here, is not revoked, and could be without locking everyone out. */
  public boolean canRevoke(String id) {
    return withId(id)
        .filter(one -> one.getRevokedAtMs() == 0 && !isLastAdministrator(one))
        .isPresent();
  }

  /** For the revocations that a log of format 2 carried over a forced start. */
  void revokeAgain(List<String> ids, long nowMs) {
    for (String id : ids) {
      if (canRevoke(id)) {
        revoke(id, nowMs);
      }
    }
  }

  /** Tokens of this cluster stay as they are, so that whoever restores is not locked out. */
  void restore(List<Token> saved) {
    saved.stream().filter(token -> !byId.containsKey(token.getId())).forEach(this::put);
  }

  /**
   * A new cluster is often formed with the old one's first token, which may have leaked since. It
   * stays valid only if nobody could administer the cluster without it.
   */
  void restoreRevocations(List<Token> saved) {
    for (Token token : saved) {
      Token present = byId.get(token.getId());
      if (token.getRevokedAtMs() != 0
          && present != null
          && present.getRevokedAtMs() == 0
          && byId.values().stream()
              .anyMatch(other -> !other.equals(present) && isLastingAdministrator(other))) {
        put(present.toBuilder().setRevokedAtMs(token.getRevokedAtMs()).build());
      }
    }
  }

  /** The most that they take in a backup, even once revoked. */
  long savedBytes() {
    return savedBytes;
  }

  /** One administrator's token always lasts, so that no expiry can lock everyone out. */
  private Token successor(long nowMs) {
    return all().reversed().stream()
        .filter(
            one ->
                one.getRole() == Role.ADMINISTRATOR
                    && one.getExpiresByDefault()
                    && isValid(one, nowMs))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandRejectedException(
                    Code.CONFLICT,
                    "this is the last administrator's token without an expiry; issue another"));
  }

  private boolean isLastAdministrator(Token token) {
    return isLastingAdministrator(token)
        && byId.values().stream().filter(TokenState::isLastingAdministrator).count() == 1;
  }

  public static boolean isLastingAdministrator(Token token) {
    return token.getRole() == Role.ADMINISTRATOR
        && token.getRevokedAtMs() == 0
        && !token.getSuspended()
        && token.getExpiresAtMs() == 0;
  }

  private void put(Token token) {
    Token former = byId.put(token.getId(), token);
    savedBytes += bytesInBackup(token) - (former == null ? 0 : bytesInBackup(former));
    byHash.put(token.getSha256(), token);
  }

  private static long bytesInBackup(Token token) {
    return token.getPerson().isEmpty()
        ? SizeLimits.bytesOf(token.toBuilder().clearRevokedAtMs().clearSignOuts().build())
        : 0;
  }
}
