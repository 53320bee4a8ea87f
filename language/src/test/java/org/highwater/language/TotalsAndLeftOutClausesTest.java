package org.highwater.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TotalsAndLeftOutClausesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT dst_ip BY SUM(bytes) LIMIT 20                    |
          SELECT dst_ip BY SUM(packets) WHERE proto = udp OVER 1m |
          SELECT dst_ip BY SUM(bytes) WITHIN 10%                  |
          SELECT dst_ip HAVING SUM(bytes) > 1 Gbps                |
          SELECT SUM(bytes)                                       |
          SELECT SUM(bytes) WHERE proto = udp HAVING SUM(bytes) > 1 Gbps OVER 1m WITHIN 5% |
          SELECT COUNT(DISTINCT src_ip) HAVING COUNT(DISTINCT src_ip) > 500 |
          select dst_ip where proto = udp by bytes limit 5 | SELECT dst_ip BY SUM(bytes) WHERE proto = udp LIMIT 5
          SELECT dst_ip BY SUM(bytes) HAVING bytes > 1%    | SELECT dst_ip HAVING SUM(bytes) > 1% OF total
          """)
  void aRequestIsPrintedAndWrittenAsJsonWithoutWhatItLeavesOut(String text, String printed) {
    QueryRequest request = QueryText.parseRequest(text, DeviceNames.NONE);

    assertThat(QueryText.print(request)).isEqualTo(printed == null ? text : printed);
    assertThat(QueryJson.parseRequest(QueryJson.write(request), DeviceNames.NONE))
        .isEqualTo(request);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT dst_ip LIMIT 20                                  | measure   | BY SUM(bytes)
          SELECT dst_ip BY SUM(bytes) HAVING SUM(packets) > 5     | measure   | same one
          SELECT SUM(bytes) HAVING SUM(packets) > 5               | measure   | same one
          SELECT src_ip BY COUNT(DISTINCT dst_ip) LIMIT 20        | threshold | HAVING COUNT
          SELECT dst_ip BY SUM(bytes) EARLY                       | early     | 10 Gbps
          SELECT dst_ip BY SUM(bytes) TOP 20                      | text      | Write LIMIT
          """)
  void whatCannotBeLeftOutIsNamed(String text, String field, String suggestion) {
    assertThatThrownBy(() -> QueryText.parseRequest(text, DeviceNames.NONE))
        .isInstanceOfSatisfying(
            QueryTextException.class,
            mistake -> {
              assertThat(mistake.field()).isEqualTo(field);
              assertThat(mistake.suggestion()).contains(suggestion);
            });
  }

  @Test
  void theEmptyKeyIsSpeltTotal() {
    Query total = QueryText.parse("SELECT SUM(bytes) HAVING SUM(bytes) > 1 WITHIN 5%");

    assertThat(QueryText.printKey(total, List.of(), Map.of())).isEqualTo("total");
    assertThat(KeyText.parse(total, "total")).contains(List.of());
    assertThat(KeyText.parse(total, "192.0.2.1")).isEmpty();
  }
}
