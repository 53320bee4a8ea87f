package org.highwater.core.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Saved queries name these constants by ordinal, so reordering them would change their meaning. */
class SavedOrdinalsTest {
  @Test
  void newFieldsGoLast() {
    assertThat(Field.labels())
        .startsWith("src_ip", "dst_ip", "src_port", "dst_port", "proto", "device", "in_if");
  }

  @Test
  void newMeasuresGoLast() {
    assertThat(Measure.Kind.values())
        .startsWith(Measure.Kind.BYTES, Measure.Kind.PACKETS, Measure.Kind.DISTINCT);
  }
}
