package org.highwater.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryTextTest {
  private static final String TAIL = " HAVING bytes > 1 WITHIN 10%";

  @Test
  void saysWhatTheJsonSays() {
    Query query =
        QueryJson.parse(
            """
            {"name": "dns-victims", "key": ["dst_ip/24"], "measure": "bytes",
             "filter": {"proto": [17], "src_port": [53, [1900, 1910]], "dst_ip": ["198.51.100.0/22"]},
             "threshold": {"share": 0.01, "of": "matched"}, "epsilon": 0.07, "delta": 1e-9}"""
                .getBytes(UTF_8));
    String text =
        "SELECT dst_ip/24 WHERE proto = udp AND dst_ip IN (198.51.100.0/22)"
            + " AND src_port IN (53, 1900-1910) HAVING SUM(bytes) > 1% OF matched WITHIN 7%"
            + " DELTA 1e-9 NAMED 'dns-victims'";
    assertThat(QueryText.parse(text)).isEqualTo(query);
    assertThat(QueryText.print(query)).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dst_port >= 1024 and DST_PORT < 2000 | dst_port IN (1024-1999)
          dst_port BETWEEN 1 AND 9 AND proto=6 | proto = tcp AND dst_port IN (1-9)
          proto NOT IN (0-5, udp)              | proto IN (6-16, 18-255)
          src_port != 0                        | src_port IN (1-65535)
          tcp_flags & 0x12 = 2                 | tcp_flags HAS (syn, NOT ack)
          src_ip = 2001:DB8:0::1               | src_ip = 2001:db8::1
          """)
  void printsEverySpellingOfAConditionInOneWay(String written, String printed) {
    assertThat(
            QueryText.print(QueryText.parse("select proto from traffic where " + written + TAIL)))
        .isEqualTo("SELECT proto WHERE " + printed + " HAVING SUM(bytes) > 1 WITHIN 10%");
  }

  /** {@code @} stands before the word at fault, and {@code ...} for a valid ending. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          @                                                            | SELECT dst_ip/24
          @SELCT src_ip...                                             | Did you mean SELECT?
          SELECT @scr_ip...                                            | Did you mean src_ip?
          SELECT @SrcAddr...                                           | Did you mean src_ip?
          SELECT @*...                                                 | Name a field
          SELECT @dst_ip/33...                                         | dst_ip/24
          SELECT src_ip @dst_ip...                                     | commas
          SELECT src_ip, @SUM(bytes)...                                | after HAVING
          SELECT src_ip @WERE proto = 6...                             | Did you mean WHERE?
          SELECT src_ip @GROUP BY src_ip...                            | Leave out GROUP BY
          SELECT src_ip WHERE proto = @tpc...                          | Did you mean tcp?
          SELECT src_ip WHERE proto = @'tcp'...                        | without quotes
          SELECT src_ip WHERE proto = 6 @OR proto = 17...              | with IN
          SELECT src_ip WHERE proto = 6 @ADN dst_port = 1...           | Did you mean AND?
          SELECT src_ip WHERE proto = 6 AND @proto = 17...             | proto IN (a, b)
          SELECT src_ip WHERE dst_port = @70000...                     | 0 to 65535
          SELECT src_ip WHERE dst_port IN (@9-3)...                    | Put 3 first
          SELECT src_ip WHERE src_ip = @10.0.0/8...                    | 192.0.2.0/24
          SELECT src_ip WHERE src_ip @!= 10.0.0.0/8...                 | List those
          SELECT src_ip WHERE tcp_flags @= syn...                      | HAS (syn
          SELECT src_ip HAVING SUM(@byte) > 1 WITHIN 1%                | Did you mean bytes?
          SELECT src_ip HAVING COUNT(@*) > 1 WITHIN 1%                 | SUM(packets)
          SELECT src_ip HAVING COUNT(DISTINCT proto) > @1% WITHIN 1%   | a count
          SELECT src_ip HAVING bytes @< 1 WITHIN 1%                    | SUM(bytes) > 1G
          SELECT src_ip HAVING bytes > @1Gbps WITHIN 1%                | 5-second epoch
          SELECT src_ip HAVING bytes > @0.01 OF total WITHIN 1%        | 1% OF total
          SELECT src_ip HAVING bytes > 1G@                             | WITHIN 10%
          SELECT src_ip HAVING bytes > 1G WITHIN @25                   | a percentage
          SELECT src_ip... NAMED @"a"                                  | single ones
          """)
  void pointsAtTheMistakeAndSuggestsAFix(String marked, String suggestion) {
    String text = marked.replace("...", TAIL);
    var mistake =
        catchThrowableOfType(
            QueryTextException.class, () -> QueryText.parse(text.replace("@", "")));
    assertThat(mistake.column()).as(mistake.getMessage()).isEqualTo(text.indexOf('@') + 1);
    assertThat(mistake.suggestion()).as(mistake.getMessage()).contains(suggestion);
  }

  @Test
  void readsFilesOfQueriesAndPointsIntoThem() {
    String file = "-- two of them\nSELECT proto" + TAIL + ";\nSELECT src_ip" + TAIL + ";\n";
    assertThat(QueryText.parseAll(file)).hasSize(2);
    String broken = file.replace("src_ip", "src");
    var mistake = catchThrowableOfType(QueryTextException.class, () -> QueryText.parseAll(broken));
    assertThat(mistake).hasMessageContaining("line 3, column 8");
    assertThat(mistake.excerpt(broken)).isEqualTo("SELECT src" + TAIL + ";\n       ^^^");
  }
}
