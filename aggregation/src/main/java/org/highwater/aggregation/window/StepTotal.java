package org.highwater.aggregation.window;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.highwater.core.history.HistoryCost;
import org.highwater.core.history.Point;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.wire.message.Pane;
import org.highwater.wire.message.PooledStep;
import org.highwater.wire.message.StepPart;

/**
 * Adds up the panes of one step of a kept query, or the shorter steps in it. Each version of the
 * query has a {@link VersionTotal} of its own, since a bound depends on the filter and on delta.
 * Versions that differ only in their names share one.
 */
public final class StepTotal {
  private final IntFunction<PlannedQuery> versions;
  private final SortedMap<Integer, VersionTotal> byVersion = new TreeMap<>();

  /**
   * @param versions gives the query's version with a number
   */
  public StepTotal(IntFunction<PlannedQuery> versions) {
    this.versions = versions;
  }

  /** Adds one epoch, given what the log saved with its last revision. */
  public void addPane(byte[] saved) {
    add(VersionTotal.partOf(Panes.parse(Pane.parser(), ByteString.copyFrom(saved))));
  }

  /** Adds a shorter step, given what {@link #pooled} returned for it. */
  public void addStep(byte[] pooled) {
    Panes.parse(PooledStep.parser(), ByteString.copyFrom(pooled)).getPartsList().forEach(this::add);
  }

  private void add(StepPart part) {
    PlannedQuery version = versions.apply(part.getQueryVersion());
    byVersion.values().stream()
        .filter(total -> total.isBoundAs(version))
        .findFirst()
        .orElseGet(
            () -> byVersion.computeIfAbsent(part.getQueryVersion(), _ -> new VersionTotal(version)))
        .add(part);
  }

  /** Whether nothing has been added. */
  public boolean isEmpty() {
    return byVersion.isEmpty();
  }

  /** Drops the smallest keys beyond so many, as far as the series' promised accuracy allows. */
  public void trimTo(int keys) {
    int parts = Math.max(1, byVersion.size());
    byVersion.values().forEach(each -> each.trim(keys / parts, HistoryCost.MAX_KEYS));
    // Versions mostly hold the same keys, so the limit is on the different ones.
    for (long different = differentKeys();
        different > HistoryCost.MAX_KEYS;
        different = differentKeys()) {
      shrinkTo((double) HistoryCost.MAX_KEYS / different);
    }
  }

  private long differentKeys() {
    return byVersion.values().stream().flatMap(each -> each.keyTexts().stream()).distinct().count();
  }

  /**
   * Keeps at most this part of the keys, whatever that does to the accuracy. The bounds stay true.
   *
   * @param part below 1
   * @return whether it had any key to drop
   */
  public boolean shrinkTo(double part) {
    boolean hadKeys = byVersion.values().stream().anyMatch(each -> !each.keyTexts().isEmpty());
    for (VersionTotal each : byVersion.values()) {
      each.dropBeyond((int) (part * each.keyTexts().size()));
    }
    return hadKeys;
  }

  /** All that a longer step needs of this one. */
  public byte[] pooled() {
    return PooledStep.newBuilder()
        .addAllParts(byVersion.values().stream().map(VersionTotal::toPart).toList())
        .build()
        .toByteArray();
  }

  /** One point for each version. The step's point is their sum. */
  public List<Point> points(long startMs) {
    return byVersion.values().stream().map(each -> each.point(startMs)).toList();
  }
}
