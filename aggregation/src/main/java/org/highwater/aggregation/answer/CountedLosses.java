package org.highwater.aggregation.answer;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.LossMargin;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;
import org.highwater.core.query.Threshold;

/**
 * The packets that an answer's contributors could not read, or labelled by older prefix lists, as
 * far as they matter to its query.
 */
final class CountedLosses {
  private final Query query;
  private final OutdatedReports outdated;
  private final boolean listsMatter;
  private final BitSet inexactTotals = new BitSet();

  /** Of the switches that the filter includes, and the fields that the query reads. */
  private InputLoss ofKeys = InputLoss.NONE;

  /** What may be lacking from the total of a share, or wrongly be in it. */
  private InputLoss ofTotal = InputLoss.NONE;

  private InputLoss ofEither = InputLoss.NONE;
  private int worstDevice;
  private double worstAmount = -1;
  private double worstPackets;

  CountedLosses(Query query, List<Contributor> withLosses, OutdatedReports outdated) {
    this.query = query;
    this.outdated = outdated;
    listsMatter = outdated.missed(List.of()) + outdated.misplaced(List.of()) > 0;
    withLosses.forEach(each -> add(each.device(), each.seal().loss()));
  }

  private void add(int device, InputLoss loss) {
    InputLoss dropped = new InputLoss(loss.dropped(), UnknownFields.NONE, InputLoss.Amount.NONE);
    int fields = loss.unreadFields() & UnknownFields.readBy(query, device);
    InputLoss matching = query.filter().includesDevice(device) ? dropped : InputLoss.NONE;
    if (fields != UnknownFields.NONE) {
      matching =
          new InputLoss(
              loss.dropped(),
              fields | (loss.unreadFields() & UnknownFields.GUESSED),
              loss.partlyRead());
    }
    InputLoss inTotal =
        switch (query.threshold()) {
          case Threshold.Absolute _ -> InputLoss.NONE;
          case Threshold.ShareOfMatched _ -> matching;
          case Threshold.ShareOfTotal _ -> dropped;
        };
    ofKeys = ofKeys.plus(matching);
    ofTotal = ofTotal.plus(inTotal);
    inexactTotals.set(device, measure(inTotal.dropped()) + measure(inTotal.partlyRead()) > 0);
    InputLoss either = matching.isNone() ? inTotal : matching;
    ofEither = ofEither.plus(either);
    double amount = measure(either.dropped()) + measure(either.partlyRead());
    if (amount > worstAmount) {
      worstAmount = amount;
      worstPackets = packets(either);
      worstDevice = device;
    }
  }

  private static double packets(InputLoss loss) {
    return (double) loss.dropped().packets() + loss.partlyRead().packets();
  }

  /** The switches whose losses make the total of a share an estimate. */
  DeviceSet inexactTotals() {
    return DeviceSet.copyOf(inexactTotals);
  }

  /** Holds for every key. */
  LossMargin margin() {
    return marginOf(List.of());
  }

  /** Holds for this key, which is as an answer shows it. */
  LossMargin marginOf(List<Object> key) {
    LossMargin ofInput = marginOfInput(key);
    if (!listsMatter) {
      return ofInput;
    }
    double share =
        query.threshold() instanceof Threshold.ShareOfMatched ? query.threshold().value() : 0;
    return new LossMargin(
        ofInput.missed() + outdated.missed(key),
        ofInput.misplaced() + outdated.misplaced(key),
        ofInput.thresholdRise() + share * outdated.missed(List.of()),
        ofInput.thresholdFall() + share * outdated.misplaced(List.of()));
  }

  private LossMargin marginOfInput(List<Object> key) {
    if (ofEither.isNone()) {
      return LossMargin.NONE;
    }
    Threshold threshold = query.threshold();
    double misplaced = mayHoldPartlyRead(key) ? 1 : 0;
    return new LossMargin(
        measure(ofKeys.dropped()) + measure(ofKeys.partlyRead()),
        misplaced * measure(ofKeys.partlyRead()),
        threshold.value() * (measure(ofTotal.dropped()) + measure(ofTotal.partlyRead())),
        threshold.value() * misplaced * measure(ofTotal.partlyRead()));
  }

  /** A packet adds at most one item to a distinct count. */
  private double measure(InputLoss.Amount amount) {
    return (double)
        (query.measure().kind() == Measure.Kind.BYTES ? amount.bytes() : amount.packets());
  }

  /** Whether a record can pass the filter and have this key, with a stand-in for some field. */
  private boolean mayHoldPartlyRead(List<Object> key) {
    Filter filter = query.filter();
    return isUnread(UnknownFields.GUESSED)
        || (isUnread(UnknownFields.TCP_FLAGS) && filter.flagValue() == 0)
        || (isUnread(UnknownFields.SRC_PORT) && fits(Field.SRC_PORT, filter.srcPort(), key).test(0))
        || (isUnread(UnknownFields.DST_PORT) && fits(Field.DST_PORT, filter.dstPort(), key).test(0))
        || (isUnread(UnknownFields.PROTO)
            && IntStream.range(0, 256)
                .filter(proto -> !Header.hasPorts(proto))
                .anyMatch(fits(Field.PROTO, filter.proto(), key)));
  }

  private boolean isUnread(int field) {
    return (ofKeys.unreadFields() & field) != 0;
  }

  /** The values of a field that a record of this key can have. */
  private IntPredicate fits(Field field, List<Range> allowed, List<Object> key) {
    for (int part = 0; part < key.size(); part++) {
      if (query.key().get(part).field() == field && key.get(part) instanceof Integer own) {
        return value -> value == own;
      }
    }
    return value -> allowed.isEmpty() || allowed.stream().anyMatch(range -> range.contains(value));
  }

  /** For the reason of a degraded answer. */
  String describe() {
    if (!listsMatter) {
      return describeInput();
    }
    return String.format(
        Locale.ROOT,
        "up to %.0f %s were labelled by an older version of a prefix list%s",
        Math.max(outdated.missed(List.of()), outdated.misplaced(List.of())),
        query.measure().kind() == Measure.Kind.BYTES ? "bytes" : "packets",
        ofEither.isNone() ? "" : "; also, " + describeInput());
  }

  private String describeInput() {
    if (packets(ofEither) == 0) {
      return String.format(
          Locale.ROOT,
          "up to %d bytes are in doubt, as exported counts may have wrapped or include padding; most are at switch %d",
          ofEither.dropped().bytes(),
          worstDevice);
    }
    return String.format(
        Locale.ROOT,
        "input was lost: up to %.0f packets with up to %.0f bytes were dropped%s; switch %d had"
            + " %.0f of them",
        packets(ofEither),
        (double) ofEither.dropped().bytes() + ofEither.partlyRead().bytes(),
        ofEither.unreadFields() == UnknownFields.NONE
            ? ""
            : " or showed no " + UnknownFields.describe(ofEither.unreadFields()),
        worstDevice,
        worstPackets);
  }
}
