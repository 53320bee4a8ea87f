package org.highwater.consensus.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.highwater.consensus.model.Bounds.Rule;
import org.highwater.consensus.model.Step.Act;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.seats.DiskCondition;

/** The ways in which one machine of the model can start again. */
final class Faults {
  private final Bounds bounds;
  private final World now;
  private final List<Step> steps = new ArrayList<>();

  private Faults(Bounds bounds, World now) {
    this.bounds = bounds;
    this.now = now;
  }

  static List<Step> striking(int number, World now, Bounds bounds) {
    Faults faults = new Faults(bounds, now);
    if (now.faults < bounds.faults()) {
      faults.restart(number);
      if (now.harmedDisks < bounds.disks()) {
        faults.harmDisk(number);
      }
    }
    if (!now.machines[number].holdsSeat()) {
      faults.claim(Act.CLAIM_AGAIN, now.clone(), number, 0);
    }
    return faults.steps;
  }

  private void restart(int number) {
    Machine machine = now.machines[number];
    resume(number, machine, 0);
    start(Act.REBOOT, number, machine);
    if (now.twinSeat() < 0 && bounds.allowed().contains(Act.NEW_MACHINE)) {
      start(Act.NEW_MACHINE, now.seats, new Machine(machine.seat, now.seats));
    }
    if (now.twinSeat() < 0 && bounds.allowed().contains(Act.CLONE)) {
      start(Act.CLONE, now.seats, machine);
    }
    for (int seat = 0; seat < now.seats && !bounds.has(Rule.IGNORING_FINS); seat++) {
      if (seat != machine.seat) {
        Machine misled = machine.clone();
        misled.runs[seat] |= Machine.TAKEN_FOR_DEAD;
        swap(Act.FIN, number, misled, seat);
      }
    }
  }

  private void harmDisk(int number) {
    int seat = now.machines[number].seat;
    start(Act.EMPTY_DISK, number, new Machine(seat, now.seats));
    resume(number, Machine.first(seat, now.seats), 1);
    start(Act.FIRST_DISK, number, Machine.first(seat, now.seats));
    boolean withMemory = bounds.allowed().contains(Act.MEMORY_BACK);
    Machine copy = now.copy;
    if (copy == null && (withMemory || bounds.allowed().contains(Act.COPIED_DISK))) {
      World next = now.clone();
      next.copy = now.machines[number].clone();
      next.copyOf = number;
      if (!withMemory) {
        next.copy.forget();
      }
      steps.add(new Step(Act.COPY, number, 0, next));
    } else if (copy != null && now.copyOf == number) {
      resume(number, copy, 2);
      if (withMemory) {
        putBack(number, copy.clone());
      } else {
        start(Act.COPIED_DISK, number, copy);
      }
    }
  }

  private void putBack(int number, Machine image) {
    for (int seat = 0; seat < now.seats && bounds.has(Rule.MONOTONIC_TIME); seat++) {
      boolean hasMet = seat != number && now.machines[seat].runs[image.seat] == image.run;
      image.noticedBy |= hasMet ? 1 << seat : 0;
    }
    swap(Act.MEMORY_BACK, number, image, 0);
  }

  /** The process dies, and the next finds its mark and that disk. */
  private void resume(int number, Machine disk, int variant) {
    Machine resumed = now.machines[number].clone();
    boolean reaches =
        disk.term >= resumed.term && PackedLogs.rank(disk.log) >= PackedLogs.rank(resumed.log);
    if (resumed.stage == Stage.CAUGHT_UP
        && disk.run == resumed.run
        && (reaches || !bounds.has(Rule.MARK))) {
      resumed.term = disk.term;
      resumed.log = disk.log;
      resumed.vote = Machine.FORGOTTEN_VOTE;
      resumed.follow();
      swap(Act.RESUME, number, resumed, variant);
    }
  }

  private void swap(Act act, int number, Machine machine, int variant) {
    after(act, number, machine).ifPresent(next -> steps.add(new Step(act, number, variant, next)));
  }

  private void start(Act act, int number, Machine disk) {
    after(act, number, disk).ifPresent(next -> claim(act, next, number, disk.seat));
  }

  /** The world with that machine in it, unless the bounds rule the fault out. */
  private Optional<World> after(Act act, int number, Machine machine) {
    boolean harmsDisk =
        switch (act) {
          case EMPTY_DISK, FIRST_DISK, COPIED_DISK, MEMORY_BACK -> true;
          default -> false;
        };
    World next = now.with(number, machine);
    next.faults++;
    next.harmedDisks += harmsDisk ? 1 : 0;
    if (next.faults == bounds.faults() || next.harmedDisks == bounds.disks()) {
      next.copy = null;
      next.copyOf = -1;
    }
    boolean isInOrder =
        bounds.order().isEmpty()
            || bounds.order().get(now.faults).equals(now.nameOf(machine.seat) + ":" + act);
    boolean erasesAFact =
        (harmsDisk || number == now.machines.length) && !next.hasACopyOfEachFact();
    return isInOrder && !(erasesAFact && bounds.has(Rule.LAST_COPY))
        ? Optional.of(next)
        : Optional.empty();
  }

  /** Begins a run. Where its ticket ties with another, both orders are tried. */
  private void claim(Act act, World next, int number, int variant) {
    for (int other = 0; other < next.machines.length; other++) {
      next.edit(other).noticedBy &= ~next.machines[number].bit();
    }
    Machine machine = next.machines[number];
    machine.forget();
    if (!bounds.has(Rule.SUSPICION) || !bounds.has(Rule.RUNS)) {
      machine.run = Machine.FIRST_RUN;
      Arrays.fill(machine.runs, Machine.FIRST_RUN);
      machine.stage = bounds.has(Rule.SUSPICION) ? Stage.CLAIMING : Stage.CAUGHT_UP;
      steps.add(new Step(act, number, variant, next));
      return;
    }
    int known = machine.runs[machine.seat];
    boolean isAnotherDisk = machine.run == 0 || Machine.diskOf(known) > Machine.diskOf(machine.run);
    if (isAnotherDisk
        && machine.condition == DiskCondition.WHOLE
        && bounds.has(Rule.DISPLACEMENT)) {
      machine.condition = DiskCondition.DISPLACED;
    }
    int counter =
        (isAnotherDisk ? Machine.diskOf(known) : Machine.startOf(known)) / Machine.TIES + 1;
    if (act == Act.CLAIM_AGAIN && counter > bounds.claims()) {
      return;
    }
    int order = 2 * variant;
    for (int ticket : tickets(next, machine, isAnotherDisk, counter)) {
      Machine seated = machine.clone();
      seated.run =
          isAnotherDisk
              ? Machine.run(ticket, Machine.TIES / 2)
              : Machine.run(Machine.diskOf(known), ticket);
      seated.runs[seated.seat] = seated.run;
      steps.add(new Step(act, number, order++, next.with(number, seated)));
    }
  }

  /** One ticket above, and one below, all of that counter that any machine knows in that seat. */
  private static List<Integer> tickets(World world, Machine machine, boolean ofDisk, int counter) {
    int low = counter * Machine.TIES + Machine.TIES / 2;
    int high = low;
    for (Machine other :
        Stream.concat(Arrays.stream(world.machines), Stream.ofNullable(world.copy)).toList()) {
      int run = other.runs[machine.seat];
      int ticket = ofDisk ? Machine.diskOf(run) : Machine.startOf(run);
      boolean competes =
          ofDisk || Machine.diskOf(run) == Machine.diskOf(machine.runs[machine.seat]);
      if (competes && ticket / Machine.TIES == counter) {
        low = Math.min(low, ticket - 1);
        high = Math.max(high, ticket + 1);
      }
    }
    return low == high ? List.of(high) : List.of(high, low);
  }
}
