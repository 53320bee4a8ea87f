package org.highwater.aggregation.ingest;

import com.google.protobuf.ByteString;
import java.util.IdentityHashMap;
import org.highwater.wire.codec.VolumeDifference;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.Tuning;

/**
 * One tuning, for all switches that are to hear it. Each is sent the difference from the last that
 * its connection carried. Thousands of switches have only tens of different ones, and each
 * difference is worked out once, so a message costs a copy of a few bits for each measurement.
 */
final class SharedTuning {
  private final Tuning tuning;
  private final ByteString withoutMeasurements;

  /** By their base. */
  private final IdentityHashMap<ByteString, ByteString> differences = new IdentityHashMap<>();

  SharedTuning(Tuning tuning) {
    this.tuning = tuning;
    withoutMeasurements = tuning.toBuilder().clearMeasurements().build().toByteString();
  }

  void addTo(SwitchSession session, Downstream.Builder news) {
    if (tuning.getMeasurements().isEmpty()) {
      news.setTuning(withoutMeasurements);
      return;
    }
    ByteString difference =
        differences.computeIfAbsent(
            session.toldVolumes, base -> VolumeDifference.between(base, tuning.getMeasurements()));
    if (difference.isEmpty()) {
      news.setTuning(tuning.toByteString());
    } else {
      news.setTuning(withoutMeasurements).setTuningDifference(difference);
      session.toldVolumes = tuning.getMeasurements();
    }
  }
}
