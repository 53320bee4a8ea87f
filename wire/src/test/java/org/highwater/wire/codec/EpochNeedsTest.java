package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.wire.codec.EpochNeeds.Need;
import org.highwater.wire.message.Downstream;

class EpochNeedsTest {
  private static final long START = 359_812_345;

  @Property(tries = 200, seed = "71")
  void eachEpochIsReadAsItWasWrittenAndTheOthersAreFinishedOrLater(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Downstream.Builder message = Downstream.newBuilder().setWindowStart(START);
    EpochNeeds.Writer writer = new EpochNeeds.Writer(message);
    Map<Long, Need> written = new HashMap<>();
    for (long epoch = START; epoch < START + 200; epoch++) {
      if (random.nextInt(4) > 0) {
        Need need = Need.values()[random.nextInt(Need.values().length)];
        written.put(epoch, need);
        writer.add(epoch, need);
      }
    }

    EpochNeeds read = new EpochNeeds(message.build());

    for (long epoch = START - 5; epoch < START + 210; epoch++) {
      assertThat(read.of(epoch))
          .isEqualTo(written.getOrDefault(epoch, epoch < START ? Need.FINISHED : Need.LATER));
    }
  }

  @Example
  void anHourOfEpochsThatAreAlikeTakesAFewBytes() {
    Downstream.Builder message = Downstream.newBuilder().setWindowStart(START);
    EpochNeeds.Writer writer = new EpochNeeds.Writer(message);

    for (long epoch = START; epoch < START + 720; epoch++) {
      writer.add(epoch, Need.WANTED);
    }

    assertThat(message.clearWindowStart().build().getSerializedSize()).isLessThan(8);
  }
}
