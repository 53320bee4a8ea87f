package org.highwater.aggregation.kept;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.highwater.wire.message.SetAhead;

/**
 * The sets of coupons that scanners have sent this reducer before an epoch's close. They belong to
 * no merge, since the one that was expected may be withdrawn. Like the {@link KeptCounts}, they are
 * offered with the candidates, and count only if their scanner names them. Safe for any thread.
 */
public final class SetsAhead {
  private record Place(long epoch, long measurement, int partition) {}

  private final Map<Place, Map<Long, List<ByteString>>> batches = new ConcurrentHashMap<>();

  public void add(SetAhead set) {
    Place place = new Place(set.getEpoch(), set.getMeasurement(), set.getPartition());
    batches
        .computeIfAbsent(place, _ -> new ConcurrentHashMap<>())
        .put(set.getBatch(), List.of(set.getData()));
  }

  /** By id, the batches of all scanners. More may be added to it meanwhile. */
  public Map<Long, List<ByteString>> of(long epoch, KeptCounts.Place place) {
    return batches.getOrDefault(new Place(epoch, place.measurement(), place.partition()), Map.of());
  }

  /** Frees those that no first answer will use. */
  public void expire(long openEpoch) {
    batches.keySet().removeIf(place -> Math.abs(openEpoch - place.epoch()) > 1);
  }
}
