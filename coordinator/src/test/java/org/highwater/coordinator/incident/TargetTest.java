package org.highwater.coordinator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.query.Filter;
import org.highwater.language.QueryText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          203.0.113.0/24 | dst_ip IN (203.0.113.0/25, 10.0.0.0/8) | dst_ip IN (203.0.113.0/25)
          203.0.113.0/24 | dst_ip IN (203.0.0.0/16)               | dst_ip IN (203.0.113.0/24)
          203.0.113.9    | dst_ip IN @own                         | dst_ip = 203.0.113.9
          192.0.0.0/2    | dst_ip IN @own | dst_ip IN @own AND dst_ip NOT IN (0.0.0.0/1, 128.0.0.0/2, ::/0)
          4000::/2       | dst_ip IN @own | dst_ip IN @own AND dst_ip NOT IN (0.0.0.0/0, ::/2, 8000::/1)
          """)
  void aFollowUpKeepsTheRulesFilterOnTheTargetsOwnField(String target, String lead, String asked) {
    assertThat(Target.of(List.of("dst_ip"), List.of(target)).narrow(filter(lead)))
        .isEqualTo(filter(asked));
  }

  private static Filter filter(String where) {
    return QueryText.parse("SELECT proto WHERE " + where + " HAVING bytes > 1 WITHIN 10%").filter();
  }
}
