package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator copies out of the console during a fault says what the screen did. */
class ConsoleEvidenceIT extends ConsoleLab {
  @Test
  void aFileAndALinkKeepAPartialAnswerAndADeadClusterIsShownAsDead(@TempDir Path downloads)
      throws IOException {
    signInAs("ana");
    browser.go("queries/" + heavy.id());
    awaitEpoch(heavy.firstEpoch());
    cluster.pause("switch-2");
    browser.awaitText(".notice", "entered at 2-3 is not counted");
    long partial = shownEpoch();
    browser.click(".timeline [data-epoch='" + partial + "']");
    browser.await("a whole address", () -> browser.url().contains("revision=0"));
    String link = browser.url();
    List<String> reading = browser.texts(".reading");
    List<String> csv = browser.download("CSV", downloads);
    cluster.resume("switch-2");

    Map<String, String> row =
        CSVFormat.DEFAULT
            .builder()
            .setHeader()
            .get()
            .parse(new StringReader(String.join("\n", csv)))
            .getRecords()
            .get(0)
            .toMap();
    assertThat(row)
        .containsEntry("missing", "2-3")
        .containsEntry(
            "closed_at",
            Instant.ofEpochMilli(Epochs.closeMs(partial)).toString().replace("Z", ".000Z"))
        .containsEntry("query_text", heavy.json().path("text").asText())
        .containsEntry("unit", "bytes in 5 s")
        .containsEntry("rate_unit", "bps");
    assertThat(Double.parseDouble(row.get("rate")))
        .isCloseTo(Double.parseDouble(row.get("estimate")) * 8 / 5, within(0.1));

    browser.awaitText(".figure", "4 of 4");
    assertThat(link).contains("key=");
    browser.open(link);
    browser.awaitText(".notice", "Revised");
    browser.awaitText(".figure", "2 of 4");
    assertThat(browser.texts(".reading")).isNotEmpty().isEqualTo(reading);

    browser.go("cluster");
    browser.awaitText(".figure", "3 of 3");
    for (int i = 0; i < 3; i++) {
      cluster.kill("coordinator-" + i);
    }
    browser.awaitText(".figure", "0 of 3");
    assertThat(browser.texts(".coordinators .badge")).containsOnly("unreachable");
  }
}
