package org.highwater.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.route.RouteAction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixRangesTextTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT dst_ip/16..32 HAVING SUM(bytes) > 10 Gbps WITHIN 20%",
        "SELECT src_ip/16..32/32..128 HAVING SUM(packets) > 1% OF matched OVER 1m WITHIN 20%",
        "SELECT dst_ip/24..24/0..48 HAVING SUM(bytes) > 10 Gbps WITHIN 20%"
      })
  void printsAsItWasWritten(String text) {
    Query query = QueryText.parse(text);
    assertThat(QueryText.print(query)).isEqualTo(text);
    assertThat(QueryJson.parse(QueryJson.write(query))).isEqualTo(query);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "dst_ip/32..16 HAVING bytes > 1G WITHIN 10% | key[0]",
        "dst_ip/16..33 HAVING bytes > 1G WITHIN 10% | key[0]",
        "dst_ip/16..32/64..129 HAVING bytes > 1G WITHIN 10% | key[0]",
        "dst_ip/16..32/64 HAVING bytes > 1G WITHIN 10% | key[0]",
        "dst_ip/24/32..64 HAVING bytes > 1G WITHIN 10% | key[0]",
        "dst_ip/16.. HAVING bytes > 1G WITHIN 10% | key[0]",
        "dst_port/1..2 HAVING bytes > 1G WITHIN 10% | key[0]",
        "proto, dst_ip/16..32 HAVING bytes > 1G WITHIN 10% | key[1]",
        "dst_ip/16..32 HAVING COUNT(DISTINCT src_ip) > 99 WITHIN 10% | key[0]",
        "dst_ip HAVING COUNT(DISTINCT src_ip/8..24) > 99 WITHIN 10% | measure.distinct[0]",
        "dst_ip/16..32/32..128 HAVING bytes > dst_ip@c.limit ELSE 1G WITHIN 10% | threshold.by_label",
        "dst_ip/16..32 HAVING bytes > 1G WITHIN 10% LIMIT 5 | limit",
        "dst_ip/16..32 HAVING bytes > 1G WITHIN 10% EARLY | early",
        "dst_ip/16..32 HAVING bytes > 1G WITHIN 10% KEEP 4d | keep_days"
      })
  void anyOtherUseIsRefusedByItsField(String text, String field) {
    assertThatThrownBy(() -> QueryText.parse("SELECT " + text))
        .isInstanceOfSatisfying(
            QueryTextException.class, e -> assertThat(e.field()).isEqualTo(field));
  }

  @Test
  void aKeyMayHaveAnyLengthOfTheRange() {
    Query query = QueryText.parse("SELECT dst_ip/16..32 HAVING bytes > 1G WITHIN 10%");
    assertThat(KeyText.parse(query, "192.0.2.1")).contains(List.of("192.0.2.1/32"));
    assertThat(KeyText.parse(query, "2001:DB8::/33")).contains(List.of("2001:db8::/33"));
    assertThat(KeyText.parse(query, "192.0.0.0/15")).isEmpty();
    assertThat(KeyText.parse(query, "2001:db8::/65")).isEmpty();
  }

  /** A wide key would hold addresses that the filter leaves out. */
  @Test
  void aRangeThatEndsAtWholeAddressesStillGivesNoRoutesPastANegation() {
    String text = "SELECT dst_ip/%s WHERE dst_ip != 192.0.2.1 HAVING bytes > 1G WITHIN 10%%";
    assertThat(objectionsTo(text.formatted("32/128"))).isEmpty();
    assertThat(objectionsTo(text.formatted("16..32/32..128"))).isNotEmpty();
  }

  private static List<String> objectionsTo(String text) {
    return RouteAction.BLACKHOLE.objectionsTo(QueryRequest.of(QueryText.parse(text)));
  }
}
