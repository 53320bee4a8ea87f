package org.highwater.agent.plan;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.highwater.core.flow.Hashing;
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

  private final @Nullable PrefixList sourceList;
  private final @Nullable PrefixList destinationList;

  private ExtendedKeyFields(List<KeyPart> parts, Map<String, PrefixList> lists) {
    ingressMask = new KeyLayout(parts).ingressMask;
    sourceList = listOf(Field.SRC_IP, parts, lists);
    destinationList = listOf(Field.DST_IP, parts, lists);
    sources = sourceList == null ? null : sourceList.table();
    destinations = destinationList == null ? null : destinationList.table();
  }

  static ExtendedKeyFields of(List<KeyPart> parts, Map<String, PrefixList> lists) {
    return parts.stream().allMatch(KeyPart::isInHeader)
        ? NONE
        : new ExtendedKeyFields(parts, lists);
  }

  private static @Nullable PrefixList listOf(
      Field address, List<KeyPart> parts, Map<String, PrefixList> lists) {
    return parts.stream()
        .filter(part -> part.isLabel() && part.field() == address)
        .map(part -> requireNonNull(lists.get(part.list())))
        .findAny()
        .orElse(null);
  }

  public long ingress(int device, RecordBatch batch, int row) {
    return ((long) device << 32 | Integer.toUnsignedLong(batch.inIf[row])) & ingressMask;
  }

  /** Stands for {@link #labels}, but is the same in every version of the lists. */
  public long labelDigests(RecordBatch batch, int row) {
    long numbers = labels(batch, row);
    return (sourceList == null
            ? 0
            : Hashing.scramble(sourceList.labelDigest((int) (numbers >>> 32))))
        + (destinationList == null ? 0 : destinationList.labelDigest((int) numbers));
  }

  public long labels(RecordBatch batch, int row) {
    return (sources == null ? 0 : (long) sources.labelOf(batch, row, true) << 32)
        | (destinations == null ? 0 : destinations.labelOf(batch, row, false));
  }
}
