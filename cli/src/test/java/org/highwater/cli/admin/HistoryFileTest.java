package org.highwater.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.founding.BackupFile;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.Backup;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.SavedQueries;
import org.highwater.state.message.SavedQuery;
import org.highwater.state.message.SavedSeries;
import org.highwater.wire.codec.PlanCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster refuses a series whose query was submitted at another time than its own. */
class HistoryFileTest {
  private static final long SUBMITTED_MS = 1_700_000_000_123L;

  @TempDir Path directory;

  @Test
  void aPageThatDoesNotNameItsQueriesTakesTheirTimesFromItsBackup() throws IOException {
    JsonNode sent = HistoryFile.namingItsQueries(firstPage(0), backup());

    String data = sent.path("data").asText();
    assertThat(sent.path("sha256").asText()).isEqualTo(Secrets.sha256(data));
    assertThat(HistoryPage.parseFrom(Base64.getDecoder().decode(data)).getSeriesList())
        .extracting(SavedSeries::getSubmittedAtMs)
        .containsExactly(SUBMITTED_MS, 0L);
  }

  @Test
  void onlyAPageThatDoesNotNameItsQueriesNeedsItsBackup() throws IOException {
    Path lost = directory.resolve("lost");

    assertThat(HistoryFile.namingItsQueries(firstPage(7), lost)).isEqualTo(firstPage(7));
    assertThatThrownBy(() -> HistoryFile.namingItsQueries(firstPage(0), lost))
        .hasMessageContaining("is missing");
  }

  @Test
  void aDamagedPageGetsNoNewChecksum() throws IOException {
    JsonNode damaged = firstPage(0).put("sha256", "0");

    assertThat(HistoryFile.namingItsQueries(damaged, backup())).isEqualTo(damaged);
  }

  /** Its second series is of a query that has been forgotten. */
  private static ObjectNode firstPage(long submittedAtMs) {
    HistoryPage page =
        HistoryPage.newBuilder()
            .addSeries(SavedSeries.newBuilder().setQuery(1).setSubmittedAtMs(submittedAtMs))
            .addSeries(SavedSeries.newBuilder().setQuery(2))
            .build();
    String data = Base64.getEncoder().encodeToString(page.toByteArray());
    return JsonNodeFactory.instance
        .objectNode()
        .put("series", 2)
        .put("sha256", Secrets.sha256(data))
        .put("data", data);
  }

  private Path backup() throws IOException {
    Query query = QueryText.parse("SELECT dst_ip HAVING SUM(bytes) > 1 Gbps WITHIN 20% KEEP 1d");
    PlannedQuery planned =
        new PlannedQuery(
            1, query, Planner.measurementFor(query, 1, Plan.NONE), new Envelope(1, 1), 9, 9, 1, 1);
    SavedQuery.Builder saved =
        SavedQuery.newBuilder()
            .setPlanned(PlanCodec.encode(planned))
            .setReceipt(Receipt.newBuilder().setSubmittedAtMs(SUBMITTED_MS));
    Backup backup =
        Backup.newBuilder()
            .setFormat(ClusterState.BACKUP_FORMAT)
            .setQueries(SavedQueries.newBuilder().addQueries(saved))
            .build();
    return Files.writeString(directory.resolve("backup"), BackupFile.document(backup).toString());
  }
}
