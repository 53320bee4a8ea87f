package org.highwater.aggregation.tune;

import java.util.Arrays;
import java.util.Locale;
import org.highwater.aggregation.tune.TrafficSoFar.Traffic;
import org.highwater.wire.message.StatsMessage;
import org.jspecify.annotations.Nullable;

/**
 * What one switch has told of its latest epoch, and whether its statistics messages bear its
 * progress out.
 *
 * <p>A switch is <em>out of line</em> while its progress has gone unconfirmed for several epochs in
 * a row, in one of two ways. It told of more traffic than its own statistics message then had,
 * which a working switch never does. Or it told of more than all other switches together, and sent
 * no statistics message. Size alone is no evidence, since a flood can enter at one switch.
 */
final class SwitchProgress {
  /**
   * A restart or a lost message can leave an honest switch's epoch unconfirmed, but not so many.
   */
  private static final int UNCONFIRMED_EPOCHS = 3;

  /**
   * The most that a switch has told of one epoch, which no statistics message of that epoch can be
   * below.
   */
  private static final class Claim {
    final long epoch;
    long bytes;
    long packets;

    /** Of any one sum, in bytes or packets. */
    long matched;

    /** The whole epoch at the switch's last pace, which no lost message makes too low. */
    Traffic pace = Traffic.NONE;

    boolean outweighsFleet;
    @Nullable StatsMessage stats;

    Claim(long epoch) {
      this.epoch = epoch;
    }

    /** Null if nothing speaks against it. */
    @Nullable String doubt() {
      if (stats == null) {
        return outweighsFleet
            ? format(
                "claimed more traffic than all other switches in epoch %d, and sent no statistics",
                epoch)
            : null;
      }
      long most = Math.max(stats.getBytes(), stats.getPackets());
      return bytes > stats.getBytes() || packets > stats.getPackets() || matched > most
          ? format(
              "claimed %d bytes and %d packets in epoch %d, and %d for one query, but its statistics message"
                  + " had %d bytes and %d packets",
              bytes, packets, epoch, matched, stats.getBytes(), stats.getPackets())
          : null;
    }
  }

  private Claim claim = new Claim(Long.MIN_VALUE);

  /** Its statistics message comes early in the next epoch, so it is judged when that one ends. */
  private Claim previous = claim;

  private int unconfirmed;
  private @Nullable String doubt;

  /** By {@link Volume#place}. */
  float[] parts = {};

  long epoch() {
    return claim.epoch;
  }

  void open(long epoch) {
    doubt = previous.doubt();
    unconfirmed = doubt == null ? 0 : unconfirmed + 1;
    previous = claim;
    claim = new Claim(epoch);
    Arrays.fill(parts, 0);
  }

  /** Adds to one of its parts, and returns what that was before. */
  long add(int place, long more) {
    if (place >= parts.length) {
      parts = Arrays.copyOf(parts, place + place / 4 + 1);
    }
    long before = (long) parts[place];
    // Rounded down, so that the parts of an honest switch never pass its statistics message.
    long sum = Volume.plus(before, more);
    long lostBits = -1L >>> Float.PRECISION >>> Long.numberOfLeadingZeros(sum | 1);
    parts[place] = (float) (sum & ~lostBits);
    return before;
  }

  void noteTraffic(long bytes, long packets) {
    claim.bytes = Volume.plus(claim.bytes, bytes);
    claim.packets = Volume.plus(claim.packets, packets);
  }

  void notePace(long bytes, long packets) {
    claim.pace = new Traffic(bytes, packets);
  }

  /**
   * An idle switch tells nothing. So silence means no traffic after a silent epoch, and is unknown
   * (null) after any other.
   */
  @Nullable Traffic forecast(long epoch) {
    Claim about = claim.epoch == epoch ? claim : previous;
    if (about.epoch != epoch) {
      return claim.epoch < epoch - 1 ? Traffic.NONE : null;
    }
    return new Traffic(
        Math.max(about.bytes, about.pace.bytes()), Math.max(about.packets, about.pace.packets()));
  }

  void noteMatched(long soFar) {
    claim.matched = Math.max(claim.matched, soFar);
  }

  /** Takes the other switches' traffic in a whole epoch; 0 if that is not known. */
  void compareWith(long fleetBytes, long fleetPackets) {
    claim.outweighsFleet =
        fleetBytes > 0
            && (Math.max(claim.bytes, claim.matched) > fleetBytes || claim.packets > fleetPackets);
  }

  void hear(StatsMessage stats) {
    Claim about = stats.getEpoch() == claim.epoch ? claim : previous;
    if (stats.getEpoch() == about.epoch && !stats.getForecast()) {
      about.stats =
          StatsMessage.newBuilder()
              .setBytes(stats.getBytes())
              .setPackets(stats.getPackets())
              .build();
    }
  }

  /** What it did for its progress to be ignored; null if that is not. */
  @Nullable String implausible() {
    return unconfirmed >= UNCONFIRMED_EPOCHS ? doubt : null;
  }

  private static String format(String pattern, Object... figures) {
    return String.format(Locale.ROOT, pattern, figures);
  }
}
