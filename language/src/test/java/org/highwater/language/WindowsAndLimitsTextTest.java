package org.highwater.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WindowsAndLimitsTextTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 OVER 1m WITHIN 25%",
        "SELECT dst_ip HAVING SUM(bytes) > dst_ip@eu.Customers.limit ELSE 10 Gbps OVER 35s WITHIN 20% EARLY",
        "SELECT dst_ip HAVING SUM(bytes) > dst_ip@c.limit ELSE 10 Gbps AT LEAST 4 Gbps OVER 1m WITHIN 20%",
        "SELECT dst_ip HAVING COUNT(DISTINCT src_ip) > dst_ip@c.limit ELSE 40 AT LEAST 90 WITHIN 25%",
        "SELECT dst_ip HAVING SUM(bytes) > 1G OVER 15s WITHIN 20%",
        "SELECT dst_ip HAVING SUM(bytes) > 0.1% OF total OVER 5m WITHIN 20% DELTA 1e-9 LIMIT 20 NAMED 'top'"
      })
  void printsAsItWasWritten(String text) {
    Query query = QueryText.parse(text);
    assertThat(QueryText.print(query)).isEqualTo(text);
    assertThat(QueryJson.parse(QueryJson.write(query))).isEqualTo(query);
  }

  @Test
  void aRateIsForTheWholeWindow() {
    Query query =
        QueryText.parse("SELECT dst_ip HAVING bytes > 200 Mbps OVER 5 minutes WITHIN 15%");
    assertThat(query.windowSeconds()).isEqualTo(300);
    assertThat(query.threshold().value()).isEqualTo(200e6 / 8 * 300);
  }

  @ParameterizedTest
  @CsvSource({
    "1G OVER 7s WITHIN 10%, window_seconds",
    "1G OVER 0s WITHIN 10%, window_seconds",
    "1G OVER 6m WITHIN 10%, window_seconds",
    "1G OVER 60 WITHIN 10%, window_seconds",
    "1G WITHIN 10% LIMIT 0, limit",
    "1G WITHIN 10% LIMIT 1001, limit",
    "1G WITHIN 10% LIMIT 2.5, limit",
    "1G WITHIN 10% LIMIT 2 LIMIT 3, limit",
    "dst_ip@c.limit ELSE 1G WITHIN 10% LIMIT 5, limit",
    "src_ip@c.limit ELSE 1G WITHIN 10%, threshold.by_label",
    "dst_ip@c ELSE 1G WITHIN 10%, threshold.by_label",
    "dst_ip@c.limit ELSE 1% WITHIN 10%, threshold.by_label",
    "dst_ip@c.limit WITHIN 10%, threshold.absolute",
    "dst_ip@c.limit ELSE 1G AT LEAST 0 WITHIN 10%, threshold.at_least",
    "dst_ip@c.limit ELSE 1G AT LEAST 1% WITHIN 10%, threshold.at_least",
    "dst_ip@c.limit ELSE 1G AT LEAST 1 kpps WITHIN 10%, threshold.at_least",
    "1G AT LEAST 1M WITHIN 10%, text",
    "1% WITHIN 10% EARLY, early"
  })
  void aMistakeNamesItsField(String ending, String field) {
    assertThatThrownBy(() -> QueryText.parse("SELECT dst_ip HAVING bytes > " + ending))
        .isInstanceOfSatisfying(
            QueryTextException.class, e -> assertThat(e.field()).isEqualTo(field));
  }
}
