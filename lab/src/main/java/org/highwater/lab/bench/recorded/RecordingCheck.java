package org.highwater.lab.bench.recorded;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.answer.Answer;
import org.highwater.core.query.Query;
import org.highwater.lab.bench.Bench;
import org.highwater.lab.bench.score.Check;
import org.highwater.lab.oracle.Clauses;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Oracle.Wrong;
import org.highwater.lab.oracle.Question;
import org.highwater.lab.oracle.Truth;
import org.highwater.lab.recording.FleetRecording;
import org.highwater.lab.recording.Playlist;
import org.highwater.lab.recording.Tape;
import org.highwater.wire.codec.Messages;

/**
 * Finds the wrong answers of a recorded run. Each answer must equal what {@link LocalMerge} makes
 * of its own contributors' recorded reports. That shares code with the coordinators, so its answers
 * over all switches are held to the oracle's exact counts.
 *
 * <p>A recording repeats its epochs with their random errors, which no bound on a window allows
 * for. So a window is held to exact counts only over one recorded epoch.
 */
final class RecordingCheck {
  private final Recordings store;
  private final Load load;
  private final FleetRecording recording;
  private final Playlist playlist;
  private final Bench.Settings settings;
  private int recordedAnswers;
  private int countedExactly;

  RecordingCheck(
      Recordings store,
      Load load,
      FleetRecording recording,
      Playlist playlist,
      Bench.Settings settings) {
    this.store = store;
    this.load = load;
    this.recording = recording;
    this.playlist = playlist;
    this.settings = settings;
  }

  /**
   * How much of the recording {@link #check} held to exact counts, which a time limit can cut
   * short.
   */
  Check extent() {
    boolean limited = !settings.oracleTime().equals(RecordedBench.UNTIL_ALL_ARE_COUNTED);
    return Check.of(
        "the recording counted exactly" + (limited ? ", as far as time allowed" : ""),
        limited || countedExactly == recordedAnswers,
        "%,d of its %,d answers",
        countedExactly,
        recordedAnswers);
  }

  List<Wrong> check(List<Claim> claims) {
    Map<Long, List<Claim>> byRecordedEpoch =
        claims.stream()
            .filter(claim -> !claim.answer().contributors().isEmpty())
            .filter(claim -> !claim.query().hasWindow())
            .collect(
                Collectors.groupingBy(claim -> playlist.recordedEpoch(claim.answer().epoch())));
    List<Wrong> wrong = new ArrayList<>();
    for (long epoch = FleetRecording.FIRST_CALM_EPOCH; epoch <= load.lastEpoch(); epoch++) {
      List<Answer> ofAllSwitches;
      try (LocalMerge merge = mergeOf(epoch)) {
        ofAllSwitches = merge.merge();
        var references = new ReferenceAnswers(merge, this::isRandomized);
        wrong.addAll(references.check(byRecordedEpoch.getOrDefault(epoch, List.of())));
        if (references.extensions() > 0) {
          settings
              .progress()
              .accept(
                  "%,d revisions of recorded epoch %d were right extensions"
                      .formatted(references.extensions(), epoch));
        }
      }
      wrong.addAll(checkExactly(epoch, ofAllSwitches));
    }
    return wrong;
  }

  private boolean isRandomized(long query) {
    return recording.plan().queries().get((int) query - 1).measurement().lossyFilter();
  }

  private LocalMerge mergeOf(long epoch) {
    LocalMerge merge = LocalMerge.onAllCores(epoch, load.catalog(recording.plan()), epoch);
    for (int id = 0; id < load.workload().switches(); id++) {
      for (Tape.Entry entry : recording.tape(epoch).entriesOf(id)) {
        byte[] message = entry.message();
        if (Messages.isFrame(message)) {
          merge.add(id, message);
        }
      }
    }
    return merge;
  }

  private List<Wrong> checkExactly(long epoch, List<Answer> answers) {
    List<Query> queries = load.offered().stream().filter(recording::has).toList();
    List<Claim> claims =
        answers.stream()
            .map(answer -> new Claim(queries.get((int) answer.query() - 1), answer))
            .toList();
    List<Question> questions =
        claims.stream().map(claim -> Question.about(claim.query(), claim.answer())).toList();
    KeptTruths truths;
    try {
      truths = new KeptTruths(load, epoch, store.truthFile(load.workload(), epoch));
      long epochs = load.lastEpoch() - FleetRecording.FIRST_CALM_EPOCH + 1;
      truths.settle(questions, settings.oracleTime().dividedBy(epochs), settings.progress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<Wrong> wrong = new ArrayList<>();
    for (int i = 0; i < claims.size(); i++) {
      Optional<Truth> truth = truths.truth(questions.get(i));
      if (truth.isPresent()) {
        countedExactly++;
        wrong.add(new Wrong(claims.get(i), Clauses.faults(answers.get(i), truth.get())));
      }
    }
    recordedAnswers += claims.size();
    wrong.removeIf(each -> each.faults().isEmpty());
    return wrong;
  }
}
