package org.highwater.consensus.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Hashes a world to 64 bits. Seats are sorted by what they hold, so most renamings hash alike. */
final class Fingerprint {
  private Fingerprint() {}

  /** Never 0. */
  static long of(World world, Bounds bounds) {
    int seats = world.seats;
    List<Machine> all = new ArrayList<>(Arrays.asList(world.machines));
    if (world.copy != null) {
      all.add(world.copy);
    }
    long[] own = new long[all.size()];
    Arrays.setAll(own, number -> own(all.get(number)));
    Integer[] order = new Integer[all.size()];
    Arrays.setAll(order, number -> number);
    if (bounds.order().isEmpty()) {
      long[] keys = new long[seats];
      Arrays.setAll(keys, seat -> key(world, own, seat));
      Arrays.sort(order, 0, seats, Comparator.comparingLong(seat -> keys[seat]));
    }
    long hash = mix(mix(mix(0, world.savedLog), world.termsWon), world.twinRun);
    hash =
        mix(
            mix(mix(hash, world.faults), world.faults == bounds.faults() ? 0 : world.harmedDisks),
            world.stands);
    for (int number : order) {
      hash =
          mix(
              mix(hash, own[number]),
              (world.twinSeat() == number ? 1 : 0) + (world.copyOf == number ? 2 : 0));
      for (int i = 0; i < seats; i++) {
        hash = mix(hash, about(all.get(number), order[i]));
      }
    }
    return hash == 0 ? 1 : hash;
  }

  /** Of a seat, whatever its name. */
  private static long key(World world, long[] own, int seat) {
    Machine holder = world.machines[seat];
    long key = mix(own[seat], holder.vote < 0 ? holder.vote : own[holder.vote]);
    for (int number = 0; number < world.machines.length; number++) {
      key += mix(own[number], about(world.machines[number], seat));
      key += number < world.seats ? mix(~own[number], about(holder, number)) : 0;
    }
    return key;
  }

  /** Of all that a machine holds which names no seat. */
  private static long own(Machine one) {
    long hash = mix(mix(mix(0, one.term), one.log), one.run);
    hash =
        mix(
            mix(mix(hash, one.condition.name().hashCode()), one.stage.name().hashCode()),
            one.role.name().hashCode());
    return mix(
        mix(mix(mix(hash, one.minLog), one.poll.term()), one.poll.newestLog()), one.barriers);
  }

  private static long about(Machine one, int seat) {
    Machine.Poll poll = one.poll;
    long bits = (one.runs[seat] * 8L + one.matched[seat]) * 2 + (one.vote == seat ? 1 : 0);
    for (int set :
        new int[] {
          one.votes,
          one.noticedBy,
          poll.told(),
          poll.heard(),
          poll.caughtUp(),
          poll.blank(),
          poll.displaced()
        }) {
      bits = 2 * bits + ((set >> seat) & 1);
    }
    return bits;
  }

  private static long mix(long hash, long value) {
    long product = (hash + value + 1) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }
}
