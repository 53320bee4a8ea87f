package org.highwater.aggregation.tune;

import java.util.Arrays;
import java.util.Locale;
import org.highwater.wire.message.Census;
import org.highwater.wire.message.Progress;

/**
 * What one switch has told of its latest epoch, and whether its censuses bear its progress out.
 *
 * <p>A switch is <em>out of line</em> while its progress has gone unconfirmed for several epochs in
 * a row, in one of two ways. It told of more traffic than its own census then had, which a working
 * switch never does. Or it told of more than all other switches together, and sent no census. Size
 * alone is no evidence, since a flood can enter at one switch.
 */
final class SwitchProgress {
  /**
   * A restart or a lost message can leave an honest switch's epoch unconfirmed, but not so many.
   */
  private static final int UNCONFIRMED_EPOCHS = 3;

  /** The most that a switch has told of one epoch, which no census of that epoch can be below. */
  private static final class Claim {
    final long epoch;
    long bytes;
    long packets;

    /** Of any one sum, in bytes or packets. */
    long matched;

    boolean outweighsFleet;
    Census census;

    Claim(long epoch) {
      this.epoch = epoch;
    }

    /** Null if nothing speaks against it. */
    String doubt() {
      if (census == null) {
        return outweighsFleet
            ? format(
                "claimed more traffic than all other switches in epoch %d, and sent no census",
                epoch)
            : null;
      }
      long most = Math.max(census.getBytes(), census.getPackets());
      return bytes > census.getBytes() || packets > census.getPackets() || matched > most
          ? format(
              "claimed %d bytes and %d packets in epoch %d, and %d for one query, but its census"
                  + " had %d bytes and %d packets",
              bytes, packets, epoch, matched, census.getBytes(), census.getPackets())
          : null;
    }
  }

  private Claim claim = new Claim(Long.MIN_VALUE);

  /** Its census comes early in the next epoch, so it is judged when that one ends. */
  private Claim previous = claim;

  private int unconfirmed;
  private String doubt;

  /** By {@link EpochProgress#placeOf}. */
  float[] parts = {};

  long forecastBytes;
  Progress.Load load = Progress.Load.LIGHT;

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
    // Rounded down, so that the parts of an honest switch never pass its census.
    long sum = Volume.plus(before, more);
    parts[place] = (long) (float) sum > sum ? Math.nextDown((float) sum) : (float) sum;
    return before;
  }

  void noteTraffic(long bytes, long packets) {
    claim.bytes = Volume.plus(claim.bytes, bytes);
    claim.packets = Volume.plus(claim.packets, packets);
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

  void hear(Census census) {
    Claim about = census.getEpoch() == claim.epoch ? claim : previous;
    if (census.getEpoch() == about.epoch && !census.getForecast()) {
      about.census =
          Census.newBuilder().setBytes(census.getBytes()).setPackets(census.getPackets()).build();
    }
  }

  /** What it did for its progress to be ignored; null if that is not. */
  String outOfLine() {
    return unconfirmed >= UNCONFIRMED_EPOCHS ? doubt : null;
  }

  private static String format(String pattern, Object... figures) {
    return String.format(Locale.ROOT, pattern, figures);
  }
}
