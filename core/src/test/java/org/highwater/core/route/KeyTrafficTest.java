package org.highwater.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyTrafficTest {
  private static final String NTP = "{\"dst_ip\": [\"203.0.113.9/32\"], \"src_port\": [123]}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"dst_ip": ["203.0.113.9/32"], "proto": [17]}         | true
          {"dst_ip": ["203.0.113.0/24"], "src_port": [53, 123]} | true
          {"dst_ip": ["203.0.113.9/32"], "src_port": [53]}      | false
          {"dst_ip": ["203.0.113.8/32"]}                        | false
          ''                                                    | false
          """)
  void trafficOverlapsUnlessAFieldTellsItApart(String other, boolean overlaps) {
    assertThat(KeyTraffic.mayOverlap(NTP, other)).isEqualTo(overlaps);
    assertThat(KeyTraffic.mayOverlap(other, NTP)).isEqualTo(overlaps);
  }
}
