package org.highwater.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import org.highwater.core.query.Query;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyTextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dst_ip, proto      | 2001:DB8:0::A UDP   | 2001:db8::a;17
          dst_ip, proto      | 2001:0db8::a , 17   | 2001:db8::a;17
          dst_ip             | 192.0.2.1/32        | 192.0.2.1
          dst_ip/24          | 192.0.2.1/24        | 192.0.2.0/24
          device, dst_port   | 6 (fra-edge-1) 053  | 6;53
          dst_ip@c, dst_port | Acme, Inc. 53       | Acme, Inc.;53
          dst_ip@c, dst_port | Acme, Inc.,53       | Acme, Inc.;53
          src_ip@c, dst_ip@c | Acme Cloud, Hosting | Acme Cloud;Hosting
          src_ip@c, dst_ip@c | Acme Cloud Hosting  | refused
          dst_ip, proto      | 2001:db8::a         | refused
          dst_ip/24          | 192.0.2.0           | refused
          dst_port           | 65536               | refused
          dst_port           | udp                 | refused
          """)
  void readsAKeyByItsFields(String fields, String text, String parts) {
    Query query = QueryText.parse("SELECT " + fields + " HAVING bytes > 100 WITHIN 10%");
    assertThat(
            KeyText.parse(query, text)
                .map(key -> key.stream().map(String::valueOf).collect(Collectors.joining(";")))
                .orElse("refused"))
        .isEqualTo(parts);
  }
}
