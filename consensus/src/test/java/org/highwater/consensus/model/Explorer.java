package org.highwater.consensus.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.highwater.consensus.model.Step.Act;

/** Searches the {@link SeatModel} for a history that loses data. */
final class Explorer {
  /** The table of worlds that have been seen takes 8 bytes a slot. */
  private static final int SLOT_BITS = Integer.getInteger("model.slotBits", 23);

  /**
   * @param loss a history that loses data, with no step to spare; empty if none was found
   */
  record Finding(long worlds, List<Step> loss) {}

  private final Bounds bounds;

  Explorer(Bounds bounds) {
    this.bounds = bounds;
  }

  /** Depth first, over every world within the bounds. */
  Finding exhaust() {
    long[] seen = new long[1 << SLOT_BITS];
    long worlds = 0;
    List<Step> path = new ArrayList<>();
    Deque<List<Step>> open = new ArrayDeque<>();
    open.push(SeatModel.stepsFrom(new World(bounds.seats()), bounds));
    while (!open.isEmpty()) {
      if (open.element().isEmpty()) {
        open.pop();
        continue;
      }
      Step step = open.element().removeLast();
      path.subList(open.size() - 1, path.size()).clear();
      path.add(step);
      if (step.next().hasLostData) {
        return new Finding(worlds, shorten(path));
      }
      if (add(seen, Fingerprint.of(step.next(), bounds))) {
        if (++worlds > seen.length * 0.9) {
          throw new IllegalStateException("too many worlds: raise model.slotBits");
        }
        open.push(SeatModel.stepsFrom(step.next(), bounds));
      }
    }
    return new Finding(worlds, List.of());
  }

  private static boolean add(long[] seen, long hash) {
    int slot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
    while (seen[slot] != 0 && seen[slot] != hash) {
      slot = (slot + 1) % seen.length;
    }
    boolean isNew = seen[slot] == 0;
    seen[slot] = hash;
    return isNew;
  }

  /** Random histories, for bounds that are too wide. Each has its own odds, and changing cuts. */
  Finding walk(int walks) {
    RandomGenerator random = new SplittableRandom(1);
    long worlds = 0;
    for (int walk = 0; walk < walks; walk++) {
      Map<Act, Double> odds = new EnumMap<>(Act.class);
      for (Act act : Act.values()) {
        odds.put(
            act,
            random.nextDouble(
                act.isDisruptive() ? 0.03 : act == Act.APPEND ? 0.3 : act == Act.POLL ? 5 : 1));
      }
      List<Step> path = new ArrayList<>();
      World world = new World(bounds.seats());
      int cutOff = 0;
      int stepsPerCut = 3 + random.nextInt(20);
      while (path.size() < 40 * bounds.seats() && !world.hasLostData) {
        if (random.nextInt(stepsPerCut) == 0) {
          cutOff = random.nextInt(4) == 0 ? 0 : random.nextInt(2 << bounds.seats());
        }
        Optional<Step> step = draw(SeatModel.stepsFrom(world, bounds), odds, cutOff, random);
        if (step.isEmpty()) {
          break;
        }
        path.add(step.get());
        world = step.get().next();
      }
      worlds += path.size();
      if (world.hasLostData) {
        return new Finding(worlds, shorten(path));
      }
    }
    return new Finding(worlds, List.of());
  }

  private static Optional<Step> draw(
      List<Step> steps, Map<Act, Double> odds, int cutOff, RandomGenerator random) {
    Optional<Step> chosen = Optional.empty();
    double total = 0;
    for (Step step : steps) {
      boolean isCut =
          step.act().isMessage()
              && (((cutOff >> step.machine()) ^ (cutOff >> step.other())) & 1) != 0;
      double weight = requireNonNull(odds.get(step.act())) * (isCut ? 0.001 : 1);
      total += weight;
      chosen = random.nextDouble() * total <= weight ? Optional.of(step) : chosen;
    }
    return chosen;
  }

  private List<Step> shorten(List<Step> path) {
    for (int spare = path.size() - 1; spare >= 0; spare--) {
      List<Step> shorter = new ArrayList<>(path);
      shorter.remove(spare);
      if (losesData(shorter)) {
        return shorten(shorter);
      }
    }
    return path;
  }

  private boolean losesData(List<Step> path) {
    World world = new World(bounds.seats());
    for (int i = 0; i < path.size() && !world.hasLostData; i++) {
      world =
          SeatModel.stepsFrom(world, bounds).stream()
              .filter(path.get(i)::isLike)
              .map(Step::next)
              .findAny()
              .orElse(world);
    }
    return world.hasLostData;
  }

  /** Whether steps that are written as in a finding can follow each other, and lose data. */
  boolean losesDataBy(String history) {
    Stream<World> worlds = Stream.of(new World(bounds.seats()));
    for (String words : history.split(", ", -1)) {
      worlds =
          worlds
              .flatMap(world -> SeatModel.stepsFrom(world, bounds).stream())
              .filter(step -> step.toString().equals(words))
              .map(Step::next);
    }
    return worlds.anyMatch(world -> world.hasLostData);
  }
}
