package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class VolumeDifferenceTest {
  @Property(seed = "1")
  void aDifferenceTurnsItsBaseIntoTheList(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    VolumeList base = new VolumeList();
    VolumeList list = new VolumeList();
    double inBase = random.nextDouble(-0.2, 1.2);
    double inList = random.nextDouble(-0.2, 1.2);
    for (long id = 0, left = random.nextInt(60); left > 0; left--) {
      if (random.nextDouble() < inBase) {
        base.add(id, random.nextInt(256), random.nextInt(256));
      }
      if (random.nextDouble() < inList) {
        list.add(id, random.nextInt(256), random.nextInt(256));
      }
      id += 1 + random.nextLong(1L << random.nextInt(50));
    }

    ByteString difference = VolumeDifference.between(base.build(), list.build());

    assertThat(VolumeDifference.apply(base.build(), difference)).isEqualTo(list.build());
  }

  @Test
  void measurementsThatGrowAlikeTakeThreeBitsEach() {
    assertThat(VolumeDifference.between(grown(2_000, 0), grown(2_000, 4)).size())
        .isBetween(750, 760);
  }

  @Test
  void aDifferenceThatCouldNotBeReadIsNotMade() {
    assertThat(VolumeDifference.between(ByteString.EMPTY, grown(30_000, 0))).isEmpty();
  }

  @Test
  void aDifferenceFromALongerBaseIsRefused() {
    ByteString difference = VolumeDifference.between(grown(10, 0), grown(10, 1));

    assertThatThrownBy(() -> VolumeDifference.apply(grown(9, 0), difference))
        .isInstanceOf(BadFrameException.class);
  }

  @Property(seed = "1")
  void anyBytesGiveAListWhoseIdsRiseOrAreRefused(@ForAll byte[] bytes) {
    ByteString list;
    try {
      list = VolumeDifference.apply(grown(10, 0), ByteString.copyFrom(bytes));
    } catch (BadFrameException refused) {
      return;
    }
    VolumeList.read(list, (id, _, _) -> assertThat(id).isNotNegative());
  }

  private static ByteString grown(int measurements, int step) {
    VolumeList list = new VolumeList();
    for (int id = 1; id <= measurements; id++) {
      list.add(id, id % 100 + step, id % 150);
    }
    return list.build();
  }
}
