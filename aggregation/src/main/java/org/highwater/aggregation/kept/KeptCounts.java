package org.highwater.aggregation.kept;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.aggregation.rows.EpochRows;
import org.jspecify.annotations.Nullable;

/**
 * The counts that this coordinator has sent as a scanner, and has received as a reducer, in merges
 * that lacked a switch, and its sketches of any merge. It is a cache: whatever is not here is
 * counted or sent again.
 *
 * <p>Counts are kept in <em>batches</em>. A batch is what one scanner counted anew for one
 * partition in one merge, and its id never names anything else. Together they take about a twelfth
 * of the bytes of an epoch's frames on each side. Safe for any thread.
 */
public final class KeptCounts {
  /** Slow switches report within an epoch. A later revision is rare, and may cost a whole merge. */
  private static final int KEPT_EPOCHS = 2;

  /** One partition of the scan that a query names. */
  public record Place(long query, long measurement, int partition) {}

  private final Map<EpochRows, Map<Place, SentSketch>> sketches = new ConcurrentHashMap<>();
  private final Map<EpochRows, Map<Place, SentCounts>> sent = new ConcurrentHashMap<>();
  private final Map<EpochRows, Map<Place, Map<Long, List<ByteString>>>> received =
      new ConcurrentHashMap<>();

  public @Nullable SentSketch sketch(EpochRows rows, Place place) {
    return sketches.getOrDefault(rows, Map.of()).get(place);
  }

  public void keepSketch(EpochRows rows, Place place, SentSketch sketch) {
    sketches.computeIfAbsent(rows, _ -> new ConcurrentHashMap<>()).put(place, sketch);
  }

  public @Nullable SentCounts sent(EpochRows rows, Place place) {
    return sent.getOrDefault(rows, Map.of()).get(place);
  }

  public void keepSent(EpochRows rows, Place place, SentCounts counts) {
    sent.computeIfAbsent(rows, _ -> new ConcurrentHashMap<>()).put(place, counts);
  }

  /** By id, the batches of all scanners. Not to be changed. */
  public Map<Long, List<ByteString>> received(EpochRows rows, Place place) {
    return received.getOrDefault(rows, Map.of()).getOrDefault(place, Map.of());
  }

  public void keepReceived(EpochRows rows, Place place, Map<Long, List<ByteString>> batches) {
    received.computeIfAbsent(rows, _ -> new ConcurrentHashMap<>()).put(place, batches);
  }

  /** Frees what no revision is likely to use. Only the thread that owns the rows may call it. */
  public void expire(long openEpoch) {
    for (Map<EpochRows, ?> each : List.of(sketches, sent, received)) {
      each.keySet()
          .removeIf(rows -> rows.isReleased() || rows.frames().epoch() < openEpoch - KEPT_EPOCHS);
    }
  }
}
