package org.highwater.consensus.seats;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;

/**
 * What a cluster is founded with, and never changes.
 *
 * @param id positive; 0 stands for no cluster
 * @param seats the voters' names, sorted
 */
public record ClusterIdentity(long id, List<String> seats) {
  public static final ClusterIdentity NONE = new ClusterIdentity(0, List.of());

  public ClusterIdentity {
    seats = seats.stream().sorted().toList();
  }

  /** Makes the id from 64 random bits. */
  public static ClusterIdentity of(long bits, Collection<String> seats) {
    return new ClusterIdentity((bits >>> 1) | 1, List.copyOf(seats));
  }

  /**
   * For disks that must agree on an id without talking. Copies of them would derive it again for
   * another history, so its lower half is left for the log to draw: see {@link #shownId}.
   */
  public static ClusterIdentity derived(long hash, Collection<String> seats) {
    return new ClusterIdentity(Math.max(1, hash >>> 33) << 32, List.copyOf(seats));
  }

  /**
   * The id in answers and replies, or 0 while that is not known.
   *
   * @param nonce the random number in this cluster's log, or 0 before that is applied
   */
  public long shownId(int nonce) {
    if (!isDerived()) {
      return id;
    }
    return nonce == 0 ? 0 : id | Integer.toUnsignedLong(nonce);
  }

  /** Whether an operator who gives that id means this cluster. */
  public boolean isMeantBy(long given) {
    return isDerived() ? given >>> 32 == id >>> 32 : given == id;
  }

  /** Whether it was made by {@link #derived}. */
  @JsonIgnore
  public boolean isDerived() {
    return id != 0 && (int) id == 0;
  }

  /** An id as operators and clients see it. */
  public static String format(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Whether any so many seats include a member of every majority: 2 of 3, or 3 of 5. */
  public boolean meetsEveryMajority(long count) {
    return count + seats.size() / 2 >= seats.size();
  }

  public boolean isMajority(long count) {
    return count > seats.size() / 2;
  }

  @Override
  public String toString() {
    return "cluster " + format(id) + " of " + String.join(", ", seats);
  }
}
