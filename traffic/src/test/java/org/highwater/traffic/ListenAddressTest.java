package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

class ListenAddressTest {
  /** O-106. No name server is asked for a label that is too long. */
  @Test
  void aFailedLookupIsToldApartFromAWrongAddress() {
    assertThatThrownBy(() -> ListenAddress.parse("ipfix://" + "x".repeat(64) + ":4739"))
        .isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> ListenAddress.parse("ipfix://localhost"))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
