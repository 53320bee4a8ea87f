package org.highwater.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;

import java.io.IOException;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.highwater.coordinator.api.Node.Response;
import org.highwater.core.list.ListLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lists that come as spreadsheets, and what the API says of one before it is saved. */
class ListUploadsTest extends TwoNodes {
  private static final String LIST = "/v1/lists/customers";
  private static final String FILE =
      "prefix,label,limit\n10.0.0.0/8,\"Acme, Inc.\",2.5 Gbps\n11.0.0.0/8,Zoë,\n12.0.0.0/8,Old,\n";

  @Test
  void aFileFromASpreadsheetGivesTheSameListAsACleanOne() {
    assertThat(put(FILE).status()).isEqualTo(201);
    Response again =
        put(
            "\uFEFF"
                + """
            Customers;;;
            ;;;
            Prefix;Customer;Limit (Gbps);Note
            10.0.0.0/8;Acme, Inc.;2,5;big
            11.0.0.0/8 ;Zoë;;
            12.0.0.0/8;Old;;
            ;;;
            """
                    .replace("\n", "\r\n"));
    assertThat(again.number("version")).isEqualTo(1);
    assertThat(again.json().at("/notes/0").asText()).startsWith("Column 4 is left out (line 4:");
    assertThat(b.get(LIST).json().at("/columns/limit/Acme, Inc.").asText()).isEqualTo("2.5 Gbps");
  }

  @Test
  void labelsThatLookAlikeArePointedOutAndAHeadingsUnitIsNotGuessed() {
    assertThat(explain(ADMIN, "::1,Acme Inc.\n::2,ACME INC\n::3,Acme 2").json().path("notes"))
        .singleElement()
        .asString()
        .contains("Acme Inc.", "ACME INC", "look alike");
    assertThat(put("prefix,label,LIMIT (MBPS)\n::1,a,5").text("detail")).contains("bits or bytes");
    put("prefix,label,Limit（Mbps）\n::1,a,5");
    assertThat(b.get(LIST).json().at("/columns/limit/a").asText()).isEqualTo("5 Mbps");
  }

  @Test
  void anExplanationCountsTheChangesAndSavesNothing() {
    assertThat(explain(ADMIN, FILE).text("action")).isEqualTo("add");
    assertThat(b.get(LIST).status()).isEqualTo(404);
    put(FILE);
    assertThat(explain(ADMIN, FILE).text("action")).isEqualTo("keep");
    Response change =
        explain(ADMIN, FILE.replace("2.5", "3").replace("Zoë", "Zed").replace("12.", "13."));
    assertThat(Stream.of("added", "removed", "relabelled", "changed_values").map(change::number))
        .containsOnly(1L);
    assertThat(change.json().at("/examples/0").toString())
        .isEqualTo("{\"prefix\":\"11.0.0.0/8\",\"was\":\"Zoë\",\"label\":\"Zed\"}");
    assertThat(b.get(LIST).number("version")).isEqualTo(1);
  }

  @Test
  void anExplanationIsRefusedAsTheUploadWouldBe() {
    put(FILE);
    String ana = a.issue("\"owner\": \"ana\", \"role\": \"operator\"").text("token");
    assertThat(explain(ana, "10.0.0.0/8,mine").status()).isEqualTo(403);
    String query =
        "SELECT dst_ip@customers HAVING bytes > dst_ip@customers.limit ELSE 10 Gbps WITHIN 20%";
    String id = a.send(ADMIN, "POST", "/v1/queries", "{\"text\": \"" + query + "\"}").text("id");
    assertThat(explain(ADMIN, "10.0.0.0/8,acme").text("detail")).contains("would break " + id);
  }

  @Test
  void anExplanationKnowsThatThereIsNoRoomForAnotherList() {
    for (int list = 0; list < ListLimits.MAX_LISTS; list++) {
      a.send(ADMIN, "PUT", "/v1/lists/l" + list, "::1,a", "Content-Type", "text/csv");
    }
    assertThat(explain(ADMIN, FILE).text("detail"))
        .contains("Remove one")
        .isEqualTo(put(FILE).text("detail"));
  }

  @Test
  void aBadOrHugeFileIsRefusedWithItsCause() {
    assertThat(put(FILE + "10.0.0.300/8,x,\n").text("detail"))
        .isEqualTo("file: line 5: \"10.0.0.300/8\" is not an address or prefix");
    assertThat(put("").text("detail")).contains("no entries");
    assertThat(put("a\n".repeat(2_000_000)).text("detail")).contains("over 1,100,000 cells");
    assertThat(put("::1" + ",a".repeat(300)).text("detail"))
        .contains("line 1: it has over 256 columns");
    assertThat(put("::1," + "a".repeat(9_000)).text("detail")).contains("line 1: a cell has over");
    assertThat(b.get(LIST).status()).isEqualTo(404);
  }

  private Response put(String file) {
    return a.send(ADMIN, "PUT", LIST, file, "Content-Type", "text/csv; charset=utf-8");
  }

  private Response explain(String token, String file) {
    return b.send(token, "POST", LIST + "/explain", file, "Content-Type", "text/csv");
  }

  @Test
  void aRestoreIsRefusedWhileAListWithoutItsLimitsWouldReplaceTheBackups() throws IOException {
    String list = "/v1/lists/customers";
    String plain = "{\"entries\": {\"10.0.0.0/8\": \"acme\"}}";
    String limited = plain.replace("}}", "}, \"columns\": {\"limit\": {\"acme\": \"9 Gbps\"}}}");
    String query =
        "SELECT dst_ip@customers HAVING bytes > dst_ip@customers.limit ELSE 10 Gbps WITHIN 20%";
    a.send(ADMIN, "PUT", list, limited);
    a.send(ADMIN, "POST", "/v1/queries", "{\"text\": \"" + query + "\"}");
    String backup = a.get("/v1/backup").raw().body();

    try (Node fresh = new Node(directory.resolve("fresh"), "a", new ArrayList<>(), fleet, PLAIN)) {
      fresh.send(ADMIN, "PUT", list, plain);
      Node.Response refused = fresh.send(ADMIN, "POST", "/v1/restore", backup);
      assertThat(refused.status()).isEqualTo(409);
      assertThat(refused.text("detail")).contains("q-1", "has no column limit");

      fresh.send(ADMIN, "DELETE", list, null);
      assertThat(fresh.send(ADMIN, "POST", "/v1/restore", backup).number("queries")).isOne();
      assertThat(fresh.get(list).json().path("column_names").toString()).contains("limit");
    }
  }

  @ParameterizedTest
  @CsvSource({"1 kbps, 409", "9 Gbps, 200", "20 Gbps, 200"})
  void aRestoreIsRefusedWhileAListWouldLowerItsQueriesLimitsUnpriced(String limit, int status)
      throws IOException {
    String list = "/v1/lists/customers";
    String content =
        "{\"entries\": {\"10.0.0.0/8\": \"acme\"}, \"columns\": {\"limit\": {\"acme\": \"9 Gbps\"}}}";
    String query =
        "SELECT dst_ip@customers HAVING bytes > dst_ip@customers.limit ELSE 10 Gbps WITHIN 20%";
    a.send(ADMIN, "PUT", list, content);
    a.send(ADMIN, "POST", "/v1/queries", "{\"text\": \"" + query + "\"}");
    String backup = a.get("/v1/backup").raw().body();

    try (Node fresh = new Node(directory.resolve("fresh"), "a", new ArrayList<>(), fleet, PLAIN)) {
      fresh.send(ADMIN, "PUT", list, content.replace("9 Gbps", limit));

      assertThat(fresh.send(ADMIN, "POST", "/v1/restore", backup).status()).isEqualTo(status);
    }
  }
}
