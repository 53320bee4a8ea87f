package org.highwater.lab.bench.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.highwater.client.AnswerEvent;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.Answer.Status;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.Outage;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.history.SealTimes;
import org.highwater.lab.mix.Examples;
import org.highwater.lab.traffic.Workload;
import org.junit.jupiter.api.Test;

/** The network is too small for a superspreader, so the right answer lists no key. */
class FiguresTest {
  private static final Workload WORKLOAD = Workload.parse("demo,switches=2");
  private static final DeviceSet BOTH = DeviceSet.parse("0-1");
  private static final AnswerEvent FIRST = event(10, 100, Status.OK, BOTH);

  @Test
  void theFirstReadingOfAnAnswerCounts() {
    Figures figures =
        score(FIRST, event(11, 900, Status.OK, BOTH), event(11, 300, Status.OK, BOTH));
    assertThat(figures.waitMs()).isEqualTo(new Quantiles(100, 300, 300));
    assertThat(figures.answers().checkedExactly()).isEqualTo(2);
  }

  @Test
  void aMissingAnswerIsInfinitelyLate() {
    Figures figures = score(FIRST);
    assertThat(figures.answers().missing()).isEqualTo(1);
    assertThat(figures.waitMs().max()).isInfinite();
  }

  @Test
  void aDegradedAnswerIsInfinitelyLate() {
    Figures figures = score(FIRST, event(11, 200, Status.DEGRADED, DeviceSet.parse("0")));
    assertThat(figures.waitMs().max()).isInfinite();
    assertThat(figures.readMs().max()).isEqualTo(200);
    assertThat(figures.contributing().switches()).isEqualTo(0.75);
  }

  @Test
  void aWrongAnswerIsInfinitelyLate() {
    ListedKey absent = new ListedKey(List.of("9.9.9.9"), 2_500, 2_400, 2_600);
    Figures figures = score(FIRST, event(11, 200, Status.OK, BOTH, absent));
    assertThat(figures.answers().wrong()).isEqualTo(1);
    assertThat(figures.waitMs().max()).isInfinite();
  }

  @Test
  void anAnswerThatChangedIsWrong() {
    AnswerEvent other = event(10, 200, Status.OK, DeviceSet.parse("0"));
    assertThat(score(FIRST, other, event(11, 100, Status.OK, BOTH)).answers().wrong()).isEqualTo(1);
  }

  private static Figures score(AnswerEvent... events) {
    SavedQuery saved = new SavedQuery("q-1", 10, null);
    List<Submission> submissions =
        List.of(
            new Submission(
                Submission.Purpose.MIX, 0, Examples.SUPERSPREADERS, 1, saved, 201, null));
    Transcript transcript = new Transcript();
    transcript.add(List.of(events));
    List<ExpectedAnswer> dues = transcript.dues(submissions, 11);
    Audit audit = Audit.of(WORKLOAD, transcript, dues, Duration.ofHours(1));
    Outcome outcome =
        new Outcome(
            WORKLOAD,
            epoch -> epoch,
            BOTH,
            Outage.NONE,
            SealTimes.ALL_TIMELY,
            10,
            11,
            submissions,
            1,
            dues,
            audit,
            List.of(),
            1,
            0,
            List.of());
    Figures figures = Figures.of(outcome);
    Scorecard report =
        new Scorecard(
            1, "", false, "", 1, Check.promises(outcome, figures), List.of(), figures, null);
    assertThat(report.json()).contains("\"wait_ms\"");
    assertThat(report.table()).contains("wait_p99_ms=");
    return figures;
  }

  private static AnswerEvent event(
      long epoch, long afterMs, Status status, DeviceSet contributors, ListedKey... keys) {
    boolean ok = status == Status.OK;
    Answer answer =
        new Answer(
            1,
            epoch,
            0,
            status,
            ok ? null : "too much traffic",
            Epochs.closeMs(epoch),
            false,
            contributors,
            BOTH.minus(contributors),
            null,
            2_000,
            ok ? 0.2 : 0.4,
            1e-6,
            List.of(keys));
    return new AnswerEvent("", AnswerJson.write(answer), Epochs.closeMs(epoch) + afterMs, null);
  }
}
