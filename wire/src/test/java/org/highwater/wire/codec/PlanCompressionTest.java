package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.highwater.wire.message.PlanUpdate;
import org.junit.jupiter.api.Test;

class PlanCompressionTest {
  private static PlanUpdate planOf(int entries, int entryBytes) {
    PlanUpdate.Builder update = PlanUpdate.newBuilder().setVersion(7);
    for (int entry = 0; entry < entries; entry++) {
      update.addEntries(ByteString.copyFromUtf8("x".repeat(entryBytes) + entry));
    }
    return update.build();
  }

  @Test
  void manyEntriesShrinkAndComeBackInOrder() {
    PlanUpdate plain = planOf(2_000, 100);
    PlanUpdate compressed = PlanCompression.compress(plain);

    assertThat(compressed.getSerializedSize()).isLessThan(plain.getSerializedSize() / 4);
    assertThat(compressed.getVersion()).isEqualTo(7);
    assertThat(PlanCompression.entries(compressed)).isEqualTo(plain.getEntriesList());
  }

  @Test
  void aFewAreLeftAlone() {
    PlanUpdate plain = planOf(3, 100);

    assertThat(PlanCompression.compress(plain)).isSameAs(plain);
    assertThat(PlanCompression.entries(plain)).isEqualTo(plain.getEntriesList());
  }

  @Test
  void entriesThatAreCutShortOrInflateBeyondAnyMessageAreRefused() {
    ByteString whole = PlanCompression.compress(planOf(2_000, 100)).getDeflatedEntries();
    PlanUpdate cut = PlanUpdate.newBuilder().setDeflatedEntries(whole.substring(0, 500)).build();
    PlanUpdate huge = PlanCompression.compress(planOf(300, Messages.MAX_BYTES / 256));

    assertThatThrownBy(() -> PlanCompression.entries(cut)).isInstanceOf(BadFrameException.class);
    assertThatThrownBy(() -> PlanCompression.entries(huge)).isInstanceOf(BadFrameException.class);
  }
}
