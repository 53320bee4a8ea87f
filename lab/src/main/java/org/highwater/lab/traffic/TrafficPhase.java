package org.highwater.lab.traffic;

import java.util.Arrays;
import org.highwater.core.time.Epochs;

/**
 * The time between two storms, in which hot keys, entry points and the switches' sizes stay put.
 *
 * @param volume relative to the profile's
 */
record TrafficPhase(Workload workload, long seed, double volume) {
  /** One switch in this many is busy, in the profiles {@code wide} and {@code carrier}. */
  private static final int BUSY_ONE_IN = 100;

  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** What a draw from the phase's seed is for. */
  enum Purpose {
    BUSY,
    SIZE,
    NOISE,
    ATTACHMENT,
    REGION,
    KEYS,
    OWN_FLOWS,
    SHARED_FLOWS,
    RECORDS
  }

  static TrafficPhase at(Workload workload, long epoch) {
    long seed = HashRandom.mix(workload.seed());
    double volume = 1;
    for (Event event : workload.events()) {
      double growth =
          switch (event.kind()) {
            case STORM_UP -> Event.STORM_GROWTH;
            case STORM_DOWN -> 0.2;
            case STORM_TENFOLD -> 10;
            default -> 1;
          };
      if (growth != 1 && event.isActiveIn(epoch)) {
        seed = HashRandom.of(seed, event.epoch());
        volume *= growth;
      }
    }
    return new TrafficPhase(workload, seed, volume);
  }

  static int busySwitches(Workload workload) {
    return workload.profile().busyRecordsPerSecond() == 0
        ? 0
        : Math.max(1, workload.switches() / BUSY_ONE_IN);
  }

  long draw(Purpose purpose, long index) {
    return HashRandom.of(seed, purpose.ordinal(), index);
  }

  long records(int id, long epoch) {
    Profile profile = workload.profile();
    double rate = profile.meanRecordsPerSecond();
    if (!profile.isFullLink()) {
      rate = isBusy(id) ? profile.busyRecordsPerSecond() : rate * size(id);
      rate *= 0.95 + 0.1 * HashRandom.fraction(HashRandom.of(draw(Purpose.NOISE, id), epoch));
    }
    return Math.max(1, Math.round(rate * workload.load() * volume * Epochs.LENGTH_MS / 1000));
  }

  /** The profile whose kind of records this switch has. */
  Profile profileAt(int id) {
    return isBusy(id) ? workload.profile().ofBusySwitches() : workload.profile();
  }

  private boolean isBusy(int id) {
    return id / BUSY_ONE_IN < busySwitches(workload) && id % BUSY_ONE_IN == firstBusy();
  }

  /** Three switches in four, of the busy ones too. */
  boolean carriesAttack(int id) {
    return (id - firstBusy() + id / BUSY_ONE_IN & 3) != 3;
  }

  int region(int id) {
    int shift = pick(draw(Purpose.REGION, 0), workload.switches());
    return (id + shift) % workload.switches() / AddressPlan.SWITCHES_PER_REGION;
  }

  /** The customers whose own traffic enters at this switch. */
  int[] customersAt(int id) {
    int[] attached = new int[AddressPlan.CUSTOMERS];
    int count = 0;
    int busy = busySwitches(workload);
    for (int customer = 0; customer < AddressPlan.CUSTOMERS; customer++) {
      long draw = draw(Purpose.ATTACHMENT, customer);
      boolean here = false;
      for (int link = 0; link <= customer / 2 % AddressPlan.MAX_ATTACHMENTS; link++) {
        // Large customers connect where the large links are.
        boolean atBusy = link == 0 && busy > 0 && customer % 7 == 0;
        int device =
            atBusy
                ? pick(draw, busy) * BUSY_ONE_IN + firstBusy()
                : pick(HashRandom.of(draw, link), workload.switches());
        here |= device == id;
      }
      if (here) {
        attached[count++] = customer;
      }
    }
    return Arrays.copyOf(attached, count);
  }

  private int firstBusy() {
    return pick(draw(Purpose.BUSY, 0), Math.min(BUSY_ONE_IN, workload.switches()));
  }

  /** From 0.2 to 5 with a mean of 1, even over few switches: the quantiles are evenly spread. */
  private double size(int id) {
    double quantile = (HashRandom.fraction(draw(Purpose.SIZE, 0)) + id * GOLDEN_RATIO) % 1;
    return 0.2 + 4.8 * quantile * quantile * quantile * quantile * quantile;
  }

  private static int pick(long draw, int choices) {
    return (int) (((draw >>> 32) * choices) >>> 32);
  }
}
