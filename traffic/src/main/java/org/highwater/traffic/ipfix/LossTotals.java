package org.highwater.traffic.ipfix;

import static org.highwater.traffic.ipfix.Element.IGNORED_BYTES;
import static org.highwater.traffic.ipfix.Element.IGNORED_FRAMES;
import static org.highwater.traffic.ipfix.Element.IGNORED_FRAME_BYTES;
import static org.highwater.traffic.ipfix.Element.IGNORED_PACKETS;
import static org.highwater.traffic.ipfix.Element.IGNORED_RECORDS;
import static org.highwater.traffic.ipfix.Element.UNSENT_BYTES;
import static org.highwater.traffic.ipfix.Element.UNSENT_FLOWS;
import static org.highwater.traffic.ipfix.Element.UNSENT_FRAME_BYTES;
import static org.highwater.traffic.ipfix.Element.UNSENT_PACKETS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.highwater.core.flow.Hashing;

/**
 * What an exporter says that it has lost since it started (RFC 7011, sections 4.2 and 4.3). A count
 * that it does not state is 0.
 *
 * @param scope a hash of the process or domain that the counts are about
 * @param ofCachedFlows true for flows that it metered and did not send, and false for packets that
 *     it did not meter
 */
public record LossTotals(
    int template, long scope, boolean ofCachedFlows, long packets, long bytes, long records) {
  private static final List<Element> IGNORED =
      List.of(IGNORED_PACKETS, IGNORED_FRAMES, IGNORED_BYTES, IGNORED_FRAME_BYTES);
  private static final List<Element> UNSENT =
      List.of(UNSENT_PACKETS, UNSENT_BYTES, UNSENT_FRAME_BYTES, UNSENT_FLOWS);

  private static final List<Element> ALL =
      Stream.of(IGNORED, UNSENT, List.of(IGNORED_RECORDS)).flatMap(List::stream).toList();

  /** Whether a template's records state any. */
  public static boolean areIn(Template template) {
    return template.isOptions() && ALL.stream().anyMatch(template::has);
  }

  /** Whether a total is the largest that its field can hold, and so may have stopped rising. */
  public static boolean mayBeStuckIn(DataRecord options) {
    return ALL.stream().anyMatch(each -> options.isAtMaximum(each));
  }

  /** The totals that the options record states, each with a scope of its own. */
  public static List<LossTotals> in(DataRecord options) {
    List<LossTotals> totals = new ArrayList<>();
    long scope = Hashing.chain(options.scope(), options.template().id);
    ToLongFunction<Element> value = element -> options.value(element) & Long.MAX_VALUE;
    if (IGNORED.stream().anyMatch(options::has)) {
      totals.add(
          new LossTotals(
              options.template().id,
              scope,
              false,
              Math.max(value.applyAsLong(IGNORED_PACKETS), value.applyAsLong(IGNORED_FRAMES)),
              Math.max(value.applyAsLong(IGNORED_BYTES), value.applyAsLong(IGNORED_FRAME_BYTES)),
              0));
    }
    if (UNSENT.stream().anyMatch(options::has)) {
      totals.add(
          new LossTotals(
              options.template().id,
              scope + 1,
              true,
              value.applyAsLong(UNSENT_PACKETS),
              Math.max(value.applyAsLong(UNSENT_BYTES), value.applyAsLong(UNSENT_FRAME_BYTES)),
              value.applyAsLong(UNSENT_FLOWS)));
    }
    if (options.has(IGNORED_RECORDS)) {
      totals.add(
          new LossTotals(
              options.template().id, scope + 2, true, 0, 0, value.applyAsLong(IGNORED_RECORDS)));
    }
    return totals;
  }

  public boolean areZero() {
    return (packets | bytes | records) == 0;
  }
}
