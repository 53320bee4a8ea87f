package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.answer.DeviceSet;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.Test;

class SwitchSetsTest {
  @Property(tries = 100, seed = "1")
  void aSetIsReadAsItWasWrittenAndIsNoLongerThanItsBits(@ForAll long seed) {
    Random random = new Random(seed);
    BitSet ids = new BitSet();
    random.ints(random.nextInt(500), 0, 1 << random.nextInt(21)).forEach(ids::set);

    assertThat(SwitchSets.read(SwitchSets.write(ids))).isEqualTo(ids);
    assertThat(SwitchSets.write(ids).size()).isLessThanOrEqualTo(1 + ids.toByteArray().length);
  }

  @Example
  void theHighestIdsTakeAFewBytes() {
    BitSet ids = new BitSet();
    ids.set(DeviceSet.ID_LIMIT - 3, DeviceSet.ID_LIMIT);

    assertThat(SwitchSets.write(ids).size()).isLessThan(8);
    assertThat(SwitchSets.read(SwitchSets.write(ids))).isEqualTo(ids);
  }

  @Test
  void buildsThatReadThemAsPlainBitSetsHaveAnotherWireVersion() {
    assertThat(WireVersion.names().getFirst())
        .isNotIn("highwater/2", "highwater/3", "highwater/4", "highwater/5");
  }
}
