package org.highwater.state.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Incident;
import org.highwater.state.message.RecordIncidents;
import org.highwater.state.message.SavedIncidents;
import org.junit.jupiter.api.Test;

class IncidentArchiveTest {
  private final IncidentArchive archive = new IncidentArchive(SavedIncidents.getDefaultInstance());

  private boolean record(long version, Incident.Builder incident) {
    return archive.record(
        RecordIncidents.newBuilder().setVersion(version).addIncidents(incident).build());
  }

  private static Incident.Builder incident(long number) {
    return Incident.newBuilder().setNumber(number).setFirstEpoch(number).setClosedEpoch(number);
  }

  @Test
  void aFormerLeadersCommandUndoesNothing() {
    assertThat(record(0, incident(1).setLastEpoch(9))).isTrue();
    assertThat(record(0, incident(1).setLastEpoch(5))).isFalse();
    assertThat(archive.find(1).orElseThrow().getLastEpoch()).isEqualTo(9);
  }

  @Test
  void anIncidentIsKeptForNinetyDaysAfterItHasClosed() {
    record(0, incident(1).clearClosedEpoch());
    record(1, incident(2));
    record(2, incident(3));
    archive.expire(Epochs.startMs(3) + Duration.ofDays(90).toMillis());
    assertThat(archive.newestFirst())
        .extracting(IncidentArchive.Entry::number)
        .containsExactly(3L, 1L);
  }

  @Test
  void aNoisyQueryLosesOnlyItsOwnOldestIncidents() {
    record(0, incident(1).setQuery(1));
    for (int number = 2; number <= 200; number++) {
      record(number - 1, incident(number).setQuery(2).addTargetValues("x".repeat(100_000)));
    }
    SavedIncidents saved = archive.save(Long.MAX_VALUE);
    assertThat(saved.getSerializedSize())
        .isBetween(IncidentArchive.MAX_BYTES - 101_000, IncidentArchive.MAX_BYTES);
    assertThat(new IncidentArchive(saved).newestFirst())
        .extracting(IncidentArchive.Entry::number)
        .contains(1L, 200L)
        .doesNotContain(2L);
  }
}
