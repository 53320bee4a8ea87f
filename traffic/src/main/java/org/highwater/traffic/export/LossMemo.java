package org.highwater.traffic.export;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.stream.Collectors;
import org.highwater.core.flow.Hashing;
import org.highwater.traffic.ipfix.LossTotals;
import org.jspecify.annotations.Nullable;

/**
 * What the switch's next run must know of a router's totals of losses. In hex it has 2 digits for
 * its state, from 01, then 4 for the templates and 16 for each digest.
 *
 * @param templates how many templates of totals the router has
 * @param digests of each scope's last statement
 */
public record LossMemo(State state, int templates, Set<Long> digests) {
  public static final LossMemo NONE = new LossMemo(State.PARTLY_STATED, 0, Set.of());

  private static final int HEAD_DIGITS = 6;
  private static final int DIGEST_DIGITS = 16;

  public enum State {
    PARTLY_STATED("01"),
    HAS_LOST("02"),
    ALL_STATED("03");

    private final String hex;

    State(String hex) {
      this.hex = hex;
    }
  }

  /**
   * The upper half stands for the scope, whatever its source port, and the lower for the counts.
   */
  public static long digest(StreamId id, LossTotals totals) {
    long scope =
        Hashing.chain(
            Hashing.chain(totals.scope(), id.domain()), id.sender().getHostAddress().hashCode());
    long counts =
        Hashing.chain(
            Hashing.chain(Hashing.chain(0, totals.packets()), totals.bytes()), totals.records());
    return scope << Integer.SIZE | counts >>> Integer.SIZE;
  }

  /** Whether a statement is known to differ from the last run's. */
  public boolean contradicts(long digest) {
    return !digests.contains(digest) && (state == State.ALL_STATED || haveScopeOf(digests, digest));
  }

  /** These digests, and its own of other scopes. */
  public Set<Long> updatedBy(Set<Long> newer) {
    Set<Long> all = new HashSet<>(newer);
    digests.stream().filter(each -> !haveScopeOf(newer, each)).forEach(all::add);
    return all;
  }

  private static boolean haveScopeOf(Set<Long> digests, long digest) {
    return digests.stream().anyMatch(each -> (each ^ digest) >>> Integer.SIZE == 0);
  }

  public String toHex() {
    return "%s%04x".formatted(state.hex, templates)
        + digests.stream().sorted().map(HexFormat.of()::toHexDigits).collect(Collectors.joining());
  }

  /** Null if it is none. A stream's preamble begins with 00. */
  public static @Nullable LossMemo parse(String hex) {
    for (State state : State.values()) {
      if (hex.startsWith(state.hex) && hex.length() % DIGEST_DIGITS == HEAD_DIGITS) {
        Set<Long> digests = new HashSet<>();
        for (int at = HEAD_DIGITS; at < hex.length(); at += DIGEST_DIGITS) {
          digests.add(HexFormat.fromHexDigitsToLong(hex, at, at + DIGEST_DIGITS));
        }
        return new LossMemo(state, HexFormat.fromHexDigits(hex, 2, HEAD_DIGITS), digests);
      }
    }
    return null;
  }
}
