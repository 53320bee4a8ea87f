package org.highwater.lab.simulation.world;

import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.highwater.core.flow.Hashing;
import org.highwater.core.time.Epochs;
import org.jspecify.annotations.Nullable;

/** Virtual time: everything that happens is a task here, and they run one by one in order. */
public final class Timeline {
  /** The true Unix time at which every run starts. It is the start of an epoch. */
  public static final long START_MS = 1_800_000_000_000L;

  private record Due(long atMs, long order, Runnable task) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return atMs != other.atMs ? Long.compare(atMs, other.atMs) : Long.compare(order, other.order);
    }
  }

  private final Queue<Due> queue = new PriorityQueue<>();
  private final @Nullable Consumer<String> narrator;
  private long nowMs = START_MS;
  private long order;
  private long hash;

  /**
   * @param narrator is told what happens; null for nobody
   */
  public Timeline(@Nullable Consumer<String> narrator) {
    this.narrator = narrator;
  }

  /** The true time, which no process knows. */
  public long nowMs() {
    return nowMs;
  }

  public void at(long atMs, Runnable task) {
    queue.add(new Due(Math.max(nowMs, atMs), order++, task));
  }

  public void after(long delayMs, Runnable task) {
    at(nowMs + delayMs, task);
  }

  public void runUntil(long endMs) {
    while (!queue.isEmpty() && queue.peek().atMs() <= endMs) {
      Due due = queue.poll();
      nowMs = due.atMs();
      due.task().run();
    }
    nowMs = endMs;
  }

  /** Folds something that happened, with its time and its place among all tasks, into the hash. */
  public void addToHash(long fact) {
    hash = Hashing.mix(hash + nowMs, Hashing.mix(order, fact));
  }

  public long hash() {
    return hash;
  }

  public void tell(Supplier<String> line) {
    if (narrator != null) {
      narrator.accept(label(nowMs) + " " + line.get());
    }
  }

  /** Seconds into the run. */
  public static String label(long atMs) {
    return String.format(Locale.ROOT, "%.3f", (atMs - START_MS) / 1e3);
  }

  /** Epochs into the run. */
  public static String epochLabel(long epoch) {
    return "epoch " + (epoch - Epochs.at(START_MS));
  }
}
