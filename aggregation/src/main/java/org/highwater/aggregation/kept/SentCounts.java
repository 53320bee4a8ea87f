package org.highwater.aggregation.kept;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.highwater.aggregation.rows.Senders;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.Scan;

/**
 * What a scanner has counted of one partition in an epoch's merges so far. Nothing in it is changed
 * once it is made.
 *
 * <p>The batches have each row of {@code senders} in {@code buckets} exactly once. A later merge
 * can add the other senders' rows, and these senders' rows of other buckets, and has then counted
 * what a merge from scratch would. A bucket that is no longer a candidate does no harm, since none
 * of its keys reaches the cutoff.
 *
 * @param scan the last that they were counted for
 * @param partBuckets others, of which the batches have only some rows
 * @param batches by id
 */
public record SentCounts(
    Scan scan,
    Senders senders,
    BitSet buckets,
    BitSet partBuckets,
    RowMark mark,
    Map<Long, List<ByteString>> batches) {

  /** Whether a merge can build on them. It must count all that they have, and nothing twice. */
  public boolean suit(Scan next, Senders counted, BitSet candidates) {
    return next.getPartitions() == scan.getPartitions()
        && next.getBuckets() == scan.getBuckets()
        && next.getLevel() >= scan.getLevel()
        && counted.containsAll(senders)
        && !candidates.intersects(partBuckets);
  }

  /** The parts that bring the batches to a reducer: only their ids, where it holds them already. */
  public List<Part.Builder> partsFor(List<Long> held) {
    List<Part.Builder> parts = new ArrayList<>();
    batches.forEach(
        (id, data) -> {
          if (held.contains(id)) {
            parts.add(Part.newBuilder().addHeldBatches(id));
          } else {
            parts.addAll(partsOf(id, data));
          }
        });
    return parts;
  }

  public static List<Part.Builder> partsOf(long batch, List<ByteString> data) {
    return data.stream().map(each -> Part.newBuilder().setBatch(batch).setData(each)).toList();
  }
}
