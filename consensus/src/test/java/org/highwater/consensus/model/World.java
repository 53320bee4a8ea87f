package org.highwater.consensus.model;

import java.util.Arrays;
import java.util.function.Predicate;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.seats.DiskCondition;
import org.jspecify.annotations.Nullable;

/**
 * One state of the model. A clone shares its machines, so each is changed only through {@link
 * #edit}.
 */
final class World implements Cloneable {
  final int seats;

  /** One for each seat, and then perhaps a second machine for one of them. */
  Machine[] machines;

  /** A copy that was once made of the machine with that number. */
  @Nullable Machine copy;

  int copyOf = -1;

  // Only the checker knows these.
  int savedLog;
  boolean hasLostData;
  int termsWon = 1 << 1;
  int faults;
  int harmedDisks;
  int stands;

  /** The highest run that was admitted in the seat that has two machines. */
  int twinRun;

  /** All are caught up in the first term, which the first machine leads. */
  World(int seats) {
    this.seats = seats;
    machines = new Machine[seats];
    for (int seat = 0; seat < seats; seat++) {
      machines[seat] = Machine.first(seat, seats);
      machines[seat].stage = Stage.CAUGHT_UP;
    }
    machines[0].role = Machine.Role.LEADER;
  }

  Machine edit(int number) {
    machines[number] = machines[number].clone();
    return machines[number];
  }

  /** A clone with that machine under that number, which may be a new one. */
  World with(int number, Machine machine) {
    World next = clone();
    next.machines = Arrays.copyOf(machines, Math.max(machines.length, number + 1));
    next.machines[number] = machine;
    return next;
  }

  /** The seat that has two machines, or -1. */
  int twinSeat() {
    return machines.length > seats ? machines[seats].seat : -1;
  }

  char nameOf(int number) {
    return number == seats ? 'X' : (char) ('A' + number);
  }

  /**
   * Whether some disk still has the saved log, and some disk the last term that was won. If a seat
   * has two machines, another seat's disk must know which was admitted last. Such a seat's disk
   * counts only if the other machine has the fact too, or has been displaced by it.
   */
  boolean hasACopyOfEachFact() {
    int twinSeat = twinSeat();
    return isOnADisk(one -> PackedLogs.prefix(one.log, PackedLogs.length(savedLog)) == savedLog)
        && isOnADisk(one -> (termsWon >> one.term) <= 1)
        && (twinSeat < 0
            || Arrays.stream(machines)
                .anyMatch(one -> one.seat != twinSeat && one.runs[twinSeat] >= twinRun));
  }

  private boolean isOnADisk(Predicate<Machine> fact) {
    int twinSeat = twinSeat();
    for (int number = 0; number < machines.length; number++) {
      Machine one = machines[number];
      Machine twin = one.seat == twinSeat ? machines[seats + twinSeat - number] : one;
      if (fact.test(one) && (fact.test(twin) || hasDisplaced(one, twin))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasDisplaced(Machine one, Machine twin) {
    int admitted = Machine.diskOf(twinRun);
    return Machine.diskOf(one.run) == admitted
        && Machine.diskOf(twin.run) < admitted
        && twin.condition != DiskCondition.BLANK;
  }

  @Override
  public World clone() {
    try {
      World next = (World) super.clone();
      next.machines = machines.clone();
      return next;
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }
}
