package org.highwater.aggregation.window;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.AnswerBuilder.Basis;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.aggregation.answer.AnswerBuilder.Wanted;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.aggregation.answer.KeyIntervals;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.answer.ListDoubt;
import org.highwater.aggregation.answer.OutdatedReports;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.StoredKey;
import org.highwater.core.bound.PaneFloor;
import org.highwater.core.history.Point;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.wire.message.Pane;
import org.highwater.wire.message.PaneCounts;
import org.highwater.wire.message.PaneKey;
import org.highwater.wire.message.StepPart;
import org.slf4j.LoggerFactory;

/**
 * The epochs of a step that answer one version of a query. As in a window, their declarations and
 * observations add up, and the bound of a single epoch applies to the sum, so random errors cancel.
 *
 * <p>A key that is absent was observed at the <em>floor</em> or less. One that is present was
 * observed at its amount or more, and at the floor plus its <em>excess</em> or less. All three add
 * up, so a key that every pane holds loses nothing to the floors. docs/accuracy.md has the proof.
 */
final class VersionTotal {
  private final PlannedQuery planned;
  private final ErrorSummary declared = new ErrorSummary();
  private final List<Contributor> seals = new ArrayList<>();
  private final Map<String, PaneKey> keys = new HashMap<>();
  private int epochs;
  private long gaps;
  private long floor;

  /** The panes' own floors added up, which {@link #trim} does not raise. */
  private long paneFloors;

  private double missedByLists;
  private double misplacedByLists;

  VersionTotal(PlannedQuery planned) {
    this.planned = planned;
  }

  /** A pane whose keys could not be counted may have had any of them, at any size. */
  static StepPart partOf(Pane pane) {
    long floor = pane.hasCounts() ? pane.getFloor() : KeyTable.MAX_SUM;
    StepPart.Builder part =
        StepPart.newBuilder()
            .setQueryVersion(pane.getTerms().getQueryVersion())
            .setEpochs(1)
            .setGaps(pane.getMissingSwitches())
            .setDeclared(pane.getDeclared())
            .addAllSeals(pane.getSealsList())
            .setMissedByLists(pane.getMissedByLists())
            .setMisplacedByLists(pane.getMisplacedByLists())
            .setFloor(floor)
            .setPaneFloors(pane.hasCounts() ? floor : 0);
    for (PaneKey key : Panes.parse(PaneCounts.parser(), pane.getCounts()).getKeysList()) {
      // A revision that adds two panes may have left a part of the floor out of any key.
      part.addKeys(key.toBuilder().setExcess(key.getAmount() - floor + pane.getFloorOfPresent()));
    }
    return part.build();
  }

  void add(StepPart part) {
    epochs += part.getEpochs();
    gaps += part.getGaps();
    floor = sum(floor, part.getFloor());
    paneFloors = sum(paneFloors, part.getPaneFloors());
    missedByLists += part.getMissedByLists();
    misplacedByLists += part.getMisplacedByLists();
    declared.add(ErrorSummary.parse(part.getDeclared()));
    part.getSealsList().forEach(seal -> seals.add(PooledSeals.read(seal)));
    part.getKeysList().forEach(key -> keys.merge(key.getText(), key, PaneWriter::both));
  }

  private static long sum(long one, long other) {
    return one + Math.min(other, KeyTable.MAX_SUM - one);
  }

  /**
   * Drops keys by raising the floor.
   *
   * @param room it keeps more keys than this only where the floor would rise too far
   * @param most it never keeps more than this
   */
  void trim(int room, int most) {
    long[] rising = keys.values().stream().mapToLong(PaneKey::getExcess).sorted().toArray();
    long allowed = (long) ((1 + PaneFloor.STEP_PART) * paneFloors) - floor;
    long rise =
        Math.max(
            riseToKeep(most, rising), Math.min(Math.max(0, allowed), riseToKeep(room, rising)));
    if (rise > 0) {
      raiseFloor(rise);
    }
  }

  /** Drops all but the largest so many keys, or fewer if some are tied. */
  void dropBeyond(int most) {
    if (keys.size() > most) {
      long[] rising = keys.values().stream().mapToLong(PaneKey::getExcess).sorted().toArray();
      raiseFloor(Math.max(0, riseToKeep(most, rising)));
    }
  }

  private void raiseFloor(long rise) {
    keys.values().removeIf(key -> key.getExcess() <= rise);
    keys.replaceAll((_, key) -> key.toBuilder().setExcess(key.getExcess() - rise).build());
    floor = sum(floor, rise);
  }

  Set<String> keyTexts() {
    return keys.keySet();
  }

  /** Whether that version's epochs have the same bound as this one's, and so may be added to it. */
  boolean isBoundAs(PlannedQuery other) {
    return other.query().withName("").equals(planned.query().withName(""))
        && other.measurement().equals(planned.measurement());
  }

  private static long riseToKeep(int count, long[] rising) {
    return rising.length > count ? rising[rising.length - count - 1] : 0;
  }

  StepPart toPart() {
    return StepPart.newBuilder()
        .setQueryVersion(planned.queryVersion())
        .setEpochs(epochs)
        .setGaps(gaps)
        .setDeclared(declared.toBytes())
        .addAllSeals(PooledSeals.of(Basis.of(seals), planned.query().filter()))
        .setMissedByLists(missedByLists)
        .setMisplacedByLists(misplacedByLists)
        .setFloor(floor)
        .setPaneFloors(paneFloors)
        .addAllKeys(keys.values().stream().sorted(Comparator.comparing(PaneKey::getText)).toList())
        .build();
  }

  Point point(long startMs) {
    double delta = planned.query().delta();
    try {
      if (declared.mass() < KeyTable.MAX_SUM) {
        KeyIntervals intervals = new KeyIntervals(question());
        List<ListedKey> listed =
            keys.values().stream()
                .map(key -> intervals.of(observed(key), sum(floor, key.getExcess())))
                .toList();
        return new Point(startMs, epochs, gaps, delta, intervals.upperAt(floor), listed);
      }
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(VersionTotal.class)
          .error("No bound could be computed for a step of query {}", planned.number(), e);
    }
    return new Point(startMs, epochs, gaps, delta, Long.MAX_VALUE, List.of());
  }

  private static KeyTable.Observed observed(PaneKey key) {
    return new KeyTable.Observed(
        StoredKey.read(key.getText()),
        key.getAmount(),
        stratum -> key.getSampledOrDefault(stratum, 0));
  }

  /** The threshold only centres the bound's grid of tilts. */
  private Question question() {
    Query query = planned.query();
    Query ofStep =
        switch (query.threshold()) {
          case Threshold.Absolute absolute ->
              query.withThreshold(Threshold.absolute(absolute.stated() * epochs));
          case Threshold.Share _ -> query;
        };
    List<ListDoubt> doubts = List.of(new ListDoubt(missedByLists, misplacedByLists));
    return AnswerBuilder.ask(
        new Wanted(planned.withQuery(ofStep), 0, null),
        Basis.of(seals).with(OutdatedReports.ofPanes(DeviceSet.EMPTY, Set.of(), false, doubts)),
        declared);
  }
}
