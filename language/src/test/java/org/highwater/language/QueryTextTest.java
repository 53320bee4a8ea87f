package org.highwater.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Allocation stands for the work, since it does not depend on the machine's load. */
  @Test
  void aConditionCostsNoMoreAfterALongListThanBeforeIt() {
    String list =
        IntStream.range(0, 2_000)
            .mapToObj(i -> Integer.toString(2 * i))
            .collect(Collectors.joining(",", "src_port NOT IN (", ")"));

    long before = bytesAllocatedToParse("src_port > 0 AND ".repeat(1_000) + list);
    long after = bytesAllocatedToParse(list + " AND src_port > 0".repeat(1_000));

    assertThat(after).isLessThan(4 * before);
  }

  private static long bytesAllocatedToParse(String conditions) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long start = threads.getCurrentThreadAllocatedBytes();
    QueryText.parse("SELECT proto WHERE " + conditions + TAIL);
    return threads.getCurrentThreadAllocatedBytes() - start;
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
          SELECT src_ip WHERE src_ip @>= 10.0.0.0/8...                 | List those
          SELECT src_ip WHERE tcp_flags @= syn...                      | HAS (syn
          SELECT src_ip HAVING SUM(@byte) > 1 WITHIN 1%                | Did you mean bytes?
          SELECT src_ip HAVING COUNT(@*) > 1 WITHIN 1%                 | SUM(packets)
          SELECT src_ip HAVING COUNT(DISTINCT proto) > @1% WITHIN 1%   | a count
          SELECT src_ip HAVING bytes @< 1 WITHIN 1%                    | SUM(bytes) > 1G
          SELECT src_ip HAVING bytes > @1GB WITHIN 1%                  | 5-second epoch
          SELECT src_ip HAVING bytes > 10 @Gpbs WITHIN 1%              | 10 Gbps
          SELECT src_ip HAVING bytes > 1@,5% WITHIN 1%                 | without commas
          SELECT src_ip HAVING bytes > 2@,000 WITHIN 1%                | without commas
          SELECT src_ip HAVING bytes > 5 @* BASELINE WITHIN 1%         | not supported
          SELECT src_ip HAVING bytes > 1 @GB/s WITHIN 1%               | 10 Gbps
          SELECT src_ip HAVING bytes > 1 @GBps WITHIN 1%               | bits or bytes
          SELECT src_ip HAVING bytes > @1kpps WITHIN 1%                | SUM(packets)
          SELECT src_ip HAVING packets > 1 @Gbps WITHIN 1%             | SUM(bytes)
          SELECT src_ip HAVING COUNT(DISTINCT proto) > 1 @pps WITHIN 1% | a count
          SELECT src_ip HAVING SUM(@bits) > 10G WITHIN 1%              | SUM(bytes) > 10 Gbps
          SELECT src_ip HAVING @pps > 100k WITHIN 1%                   | SUM(packets) > 100 kpps
          SELECT src_ip HAVING bytes > 1G @WITHN 1%                    | Did you mean WITHIN?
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

  /** The console turns "Did you mean" into a button, which must never ask for something else. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT src_ip HAVING SUM(bits) > 10G WITHIN 1%",
        "SELECT src_ip HAVING SUM(kbytes) > 10G WITHIN 1%",
        "SELECT src_ip HAVING pps > 100k WITHIN 1%",
        "SELECT src_tos" + TAIL,
        "SELECT src_if" + TAIL,
        "SELECT src_mac" + TAIL,
        "SELECT dst_ip6" + TAIL,
        "SELECT dst_ip WHERE proto = rdp" + TAIL,
        "SELECT dst_ip WHERE proto = stp" + TAIL,
        "SELECT dst_ip WHERE proto = icmpv4" + TAIL,
        "SELECT dst_ip WHERE tcp_flags HAS ecn" + TAIL,
        "SELECT dst_ip HAVING bytes > 1% OF unmatched WITHIN 1%"
      })
  void neverOffersAWordThatMeansSomethingElse(String text) {
    var mistake = catchThrowableOfType(QueryTextException.class, () -> QueryText.parse(text));
    assertThat(mistake.suggestion()).doesNotContain("Did you mean", "Write bytes or packets");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bytes > 10 Gbps     | 6.25e9   | SUM(bytes) > 10 Gbps
          bytes > 2.5gbps     | 1.5625e9 | SUM(bytes) > 2.5 Gbps
          bytes > 400 Mbit/s  | 2.5e8    | SUM(bytes) > 400 Mbps
          bytes > 1G          | 1e9      | SUM(bytes) > 1.6 Gbps
          bytes > 8 bps       | 5        | SUM(bytes) > 5
          bytes > 1234567     | 1234567  | SUM(bytes) > 1234567
          packets > 100 kpps  | 5e5      | SUM(packets) > 100 kpps
          packets > 1500kpps  | 7.5e6    | SUM(packets) > 1.5 Mpps
          """)
  void aRateIsFiveSecondsOfTraffic(String written, double absolute, String printed) {
    Query query = QueryText.parse("SELECT proto HAVING " + written + " WITHIN 10%");
    assertThat(query.threshold()).isEqualTo(Threshold.absolute(absolute));
    assertThat(QueryText.print(query)).isEqualTo("SELECT proto HAVING " + printed + " WITHIN 10%");
  }

  @Test
  void printsAKeyWithTheNamesOfItsProtocolAndItsSwitch() {
    Query query = QueryText.parse("SELECT device, in_if, proto, src_port" + TAIL);
    assertThat(QueryText.printKey(query, List.of(6, 6, 6, 6), Map.of(6, "fra-edge-1")))
        .isEqualTo("6 (fra-edge-1) 6 tcp 6");
    assertThat(QueryText.printKey(query, List.of(7, 1, 99, 0), Map.of())).isEqualTo("7 1 99 0");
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
