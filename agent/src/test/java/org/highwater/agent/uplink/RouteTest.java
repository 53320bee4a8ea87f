package org.highwater.agent.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.highwater.wire.codec.VolumeDifference;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.Tuning;
import org.junit.jupiter.api.Test;

class RouteTest {
  private final Route route = new Route("coordinator");

  @Test
  void aTuningIsMadeWholeFromTheLastOneOfItsConnection() throws IOException {
    assertThat(hear(ByteString.EMPTY, volumes(10))).isEqualTo(tuning(volumes(10)));
    route.withWholeTuning(Downstream.getDefaultInstance());
    assertThat(hear(volumes(10), volumes(14))).isEqualTo(tuning(volumes(14)));

    route.disconnect();

    assertThat(hear(ByteString.EMPTY, volumes(3))).isEqualTo(tuning(volumes(3)));
  }

  private Tuning hear(ByteString base, ByteString volumes) throws IOException {
    Downstream said =
        Downstream.newBuilder()
            .setTuning(tuning(ByteString.EMPTY).toByteString())
            .setTuningDifference(VolumeDifference.between(base, volumes))
            .build();
    return Tuning.parseFrom(route.withWholeTuning(said).getTuning());
  }

  private static Tuning tuning(ByteString volumes) {
    return Tuning.newBuilder().setEpoch(7).setMeasurements(volumes).build();
  }

  private static ByteString volumes(int code) {
    VolumeList list = new VolumeList();
    list.add(5, code, code + 1);
    list.add(9, 2 * code, 50);
    return list.build();
  }
}
