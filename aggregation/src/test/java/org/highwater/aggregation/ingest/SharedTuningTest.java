package org.highwater.aggregation.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import org.highwater.wire.codec.VolumeDifference;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

class SharedTuningTest {
  @Test
  void eachSwitchIsSentTheDifferenceFromWhatItHeardLast() {
    SwitchSession old = session();
    SwitchSession fresh = session();
    tell(new SharedTuning(tuning(100, 1)), old);
    SharedTuning next = new SharedTuning(tuning(100, 2));

    ByteString toOld = tell(next, old).getTuningDifference();
    ByteString toFresh = tell(next, fresh).getTuningDifference();

    assertThat(VolumeDifference.apply(tuning(100, 1).getMeasurements(), toOld))
        .isEqualTo(VolumeDifference.apply(ByteString.EMPTY, toFresh))
        .isEqualTo(tuning(100, 2).getMeasurements());
    assertThat(toOld.size()).isLessThan(toFresh.size() / 5);
  }

  @Test
  void aTuningThatIsEmptyOrVeryLongGoesWholeAndIsNoBase() throws IOException {
    SwitchSession session = session();
    tell(new SharedTuning(tuning(100, 1)), session);

    for (Tuning whole : new Tuning[] {tuning(0, 1), tuning(30_000, 1)}) {
      Downstream.Builder news = tell(new SharedTuning(whole), session);

      assertThat(Tuning.parseFrom(news.getTuning())).isEqualTo(whole);
      assertThat(news.getTuningDifference()).isEmpty();
      assertThat(session.toldVolumes).isEqualTo(tuning(100, 1).getMeasurements());
    }
  }

  private static Downstream.Builder tell(SharedTuning tuning, SwitchSession session) {
    Downstream.Builder news = Downstream.newBuilder();
    tuning.addTo(session, news);
    return news;
  }

  private static SwitchSession session() {
    return new SwitchSession(
        new IdleConnection(), new Identity(Identity.Role.SWITCH, "switch-1", BigInteger.ONE), 0);
  }

  private static Tuning tuning(int measurements, int code) {
    VolumeList list = new VolumeList();
    for (int id = 1; id <= measurements; id++) {
      list.add(id, code, code);
    }
    return Tuning.newBuilder().setEpoch(7).setMeasurements(list.build()).build();
  }
}
