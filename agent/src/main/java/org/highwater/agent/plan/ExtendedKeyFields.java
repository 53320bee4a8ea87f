package org.highwater.agent.plan;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.list.LabelTable;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.frame.KeyLayout;
import org.jspecify.annotations.Nullable;

/**
 * Gets, for a record, the parts of a key or an item that are not in its packet's header. They take
 * the two words that {@link KeyLayout} describes.
 */
public final class ExtendedKeyFields {
  /** For a key that has no such part. Both of its words are 0. */
  public static final ExtendedKeyFields NONE = new ExtendedKeyFields(List.of(), Map.of());

  private final long ingressMask;

  /** Null if that address's label is not a part. */
  private final @Nullable LabelTable sources;

  private final @Nullable LabelTable destinations;

  private ExtendedKeyFields(List<KeyPart> parts, Map<String, PrefixList> lists) {
    ingressMask = new KeyLayout(parts).ingressMask;
    sources = tableOf(Field.SRC_IP, parts, lists);
    destinations = tableOf(Field.DST_IP, parts, lists);
  }

  static ExtendedKeyFields of(List<KeyPart> parts, Map<String, PrefixList> lists) {
    return parts.stream().allMatch(KeyPart::isInHeader)
        ? NONE
        : new ExtendedKeyFields(parts, lists);
  }

  private static @Nullable LabelTable tableOf(
      Field address, List<KeyPart> parts, Map<String, PrefixList> lists) {
    return parts.stream()
        .filter(part -> part.isLabel() && part.field() == address)
        .map(part -> requireNonNull(lists.get(part.list())).table())
        .findAny()
        .orElse(null);
  }

  public long ingress(int device, RecordBatch batch, int row) {
    return ((long) device << 32 | Integer.toUnsignedLong(batch.inIf[row])) & ingressMask;
  }

  public long labels(RecordBatch batch, int row) {
    return (sources == null ? 0 : (long) sources.labelOf(batch, row, true) << 32)
        | (destinations == null ? 0 : destinations.labelOf(batch, row, false));
  }
}
