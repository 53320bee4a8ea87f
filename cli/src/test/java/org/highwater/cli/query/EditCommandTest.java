package org.highwater.cli.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EditCommandTest {
  @ParameterizedTest
  @CsvSource({
    "dst_ip@c.limit ELSE 10 Gbps, 12 Gbps, dst_ip@c.limit ELSE 12 Gbps",
    "dst_ip@c.limit ELSE 9 AT LEAST 4, 12, dst_ip@c.limit ELSE 12 AT LEAST 4",
    "dst_ip@c.limit ELSE 9 AT LEAST 4, dst_ip@c.x ELSE 8 AT LEAST 5, dst_ip@c.x ELSE 8 AT LEAST 5",
    "5% OF matched, 6%, 6% OF matched",
    "5% OF matched, 6% of total, 6% OF total",
    "5% OF matched, 100, 100",
    "100, 6%, 6% OF total",
  })
  void aThresholdKeepsThePartsThatTheOptionDoesNotName(String old, String option, String expected)
      throws IOException {
    assertThat(edited(old, option)).isEqualTo(QueryJson.patchTo(over(expected)).get("threshold"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"5%", "auto"})
  void aThresholdThatCannotKeepTheLabelsLimitsIsRefused(String option) {
    assertThatThrownBy(() -> edited("dst_ip@c.limit ELSE 9", option))
        .hasMessageContaining("would drop every limit of dst_ip@c.limit");
  }

  private static JsonNode edited(String old, String option) throws IOException {
    EditCommand command = new EditCommand();
    command.whole = new QueryArgument();
    command.threshold = option;
    return command.patch(over(old), DeviceNames.of(Map::of)).get("threshold");
  }

  private static Query over(String threshold) {
    return QueryText.parse("SELECT dst_ip HAVING SUM(bytes) > " + threshold + " WITHIN 10%");
  }
}
