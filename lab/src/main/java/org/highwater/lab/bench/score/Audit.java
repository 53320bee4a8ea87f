package org.highwater.lab.bench.score;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Oracle.Wrong;
import org.highwater.lab.oracle.PlantedCheck;
import org.highwater.lab.traffic.Workload;

/**
 * Looks for wrong answers after a run. Every answer and revision is checked for its form and its
 * planted keys. As many as time allows are checked whole by the oracle: first those of a scenario's
 * own queries and of the epochs in which the traffic changed, then a random sample.
 */
public final class Audit {
  /** Records times queries in one replay, which bounds its time and memory. */
  private static final double WORK_PER_ROUND = 1e10;

  private final Workload workload;
  private final List<Wrong> wrong = new ArrayList<>();
  private final Set<List<Long>> wrongNames = new HashSet<>();
  private final Set<Long> exactEpochs = new HashSet<>();
  private int inForm;
  private int exactly;

  private Audit(Workload workload) {
    this.workload = workload;
  }

  public static Audit of(
      Workload workload, Transcript transcript, List<ExpectedAnswer> dues, Duration limit) {
    return of(workload, LongUnaryOperator.identity(), transcript, dues, limit);
  }

  /**
   * @param trafficEpoch from an epoch of the run to the workload's, which differ if it is recorded
   */
  public static Audit of(
      Workload workload,
      LongUnaryOperator trafficEpoch,
      Transcript transcript,
      List<ExpectedAnswer> dues,
      Duration limit) {
    Audit audit = new Audit(workload);
    List<Claim> claims = audit.checkForms(transcript, dues);
    audit.note(checkAs(trafficEpoch, claims, all -> PlantedCheck.check(workload, all)));
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    List<List<Claim>> rounds = audit.rounds(dues, claims);
    for (int i = 0; i < rounds.size() && System.nanoTime() - deadlineNanos < 0; i++) {
      audit.note(checkAs(trafficEpoch, rounds.get(i), Oracle.of(workload)::check));
      audit.exactly += rounds.get(i).size();
      audit.exactEpochs.add(rounds.get(i).get(0).answer().epoch());
    }
    return audit;
  }

  /** Checks each claim as if it were of the epoch whose traffic it had. */
  private static List<Wrong> checkAs(
      LongUnaryOperator trafficEpoch,
      List<Claim> claims,
      Function<List<Claim>, List<Wrong>> check) {
    IdentityHashMap<Claim, Claim> originals = new IdentityHashMap<>();
    for (Claim claim : claims) {
      long epoch = trafficEpoch.applyAsLong(claim.answer().epoch());
      originals.put(epoch == claim.answer().epoch() ? claim : movedTo(epoch, claim), claim);
    }
    return check.apply(List.copyOf(originals.keySet())).stream()
        .map(found -> new Wrong(requireNonNull(originals.get(found.claim())), found.faults()))
        .sorted(
            Comparator.comparingLong((Wrong found) -> found.claim().answer().epoch())
                .thenComparingLong(found -> found.claim().answer().query()))
        .toList();
  }

  /** Only for an answer over one epoch. */
  private static Claim movedTo(long epoch, Claim claim) {
    Answer read = claim.answer();
    return new Claim(
        claim.query(),
        new Answer(
            read.query(),
            epoch,
            read.revision(),
            read.status(),
            read.reason(),
            read.publishedAtMs(),
            read.late(),
            read.contributors(),
            read.missing(),
            read.total(),
            read.threshold(),
            read.epsilon(),
            read.delta(),
            read.keys(),
            read.traffic(),
            read.lists(),
            read.sampled(),
            read.version(),
            epoch,
            Map.of(),
            read.unlistedUpper()));
  }

  /** With a check that is fast enough to take every answer whole, but for windows. */
  public static Audit ofEveryAnswer(
      Workload workload,
      Transcript transcript,
      List<ExpectedAnswer> dues,
      Function<List<Claim>, List<Wrong>> check) {
    Audit audit = new Audit(workload);
    List<Claim> claims = audit.checkForms(transcript, dues);
    audit.note(check.apply(claims));
    audit.exactly = (int) claims.stream().filter(claim -> !claim.query().hasWindow()).count();
    claims.forEach(claim -> audit.exactEpochs.add(claim.answer().epoch()));
    return audit;
  }

  public List<Wrong> wrong() {
    return wrong;
  }

  public boolean isWrong(Answer answer) {
    return wrongNames.contains(nameOf(answer));
  }

  int checkedInForm() {
    return inForm;
  }

  int checkedExactly() {
    return exactly;
  }

  int epochsCheckedExactly() {
    return exactEpochs.size();
  }

  private List<Claim> checkForms(Transcript transcript, List<ExpectedAnswer> dues) {
    DeviceSet enrolled = DeviceSet.parse("0-" + (workload.switches() - 1));
    Set<List<Long>> changed =
        transcript.changed().stream().map(Audit::nameOf).collect(Collectors.toSet());
    List<Claim> replayable = new ArrayList<>();
    for (ExpectedAnswer due : dues) {
      Answer before = null;
      for (Answer answer : due.revisions()) {
        Claim claim = new Claim(due.submission().query(), answer);
        List<String> faults = new ArrayList<>(AnswerForm.faults(claim.query(), answer, enrolled));
        if (before != null
            && !CountedReports.of(answer).isStrictSupersetOf(CountedReports.of(before))) {
          faults.add("its contributors are no strict superset of the revision before");
        }
        if (changed.contains(nameOf(answer))) {
          faults.add("it was read twice, with different contents");
        }
        if (faults.isEmpty()) {
          replayable.add(claim);
        } else {
          note(List.of(new Wrong(claim, faults)));
        }
        inForm++;
        before = answer;
      }
    }
    return replayable;
  }

  /** Groups of claims that share an epoch and contributors, in the order of their importance. */
  private List<List<Claim>> rounds(List<ExpectedAnswer> dues, List<Claim> claims) {
    Set<List<Long>> watched =
        dues.stream()
            .filter(due -> due.submission().purpose() == Submission.Purpose.WATCH)
            .filter(due -> !due.isMissing())
            .map(due -> nameOf(due.answer()))
            .collect(Collectors.toSet());
    Random random = new Random(workload.seed());
    int size = (int) Math.max(10, WORK_PER_ROUND / workload.nominalRecords());
    List<List<Claim>> rounds = new ArrayList<>();
    for (List<Claim> scope : Oracle.byScope(claims).values()) {
      Collections.shuffle(scope, random);
      scope.sort(Comparator.comparing(claim -> !watched.contains(nameOf(claim.answer()))));
      for (int from = 0; from < scope.size(); from += size) {
        rounds.add(scope.subList(from, Math.min(scope.size(), from + size)));
      }
    }
    Collections.shuffle(rounds, random);
    rounds.sort(
        Comparator.comparing((List<Claim> round) -> !isTurningPoint(round.get(0).answer().epoch()))
            .thenComparing(round -> !watched.contains(nameOf(round.get(0).answer()))));
    return rounds;
  }

  private boolean isTurningPoint(long epoch) {
    return epoch == workload.startEpoch()
        || workload.events().stream().anyMatch(event -> event.epoch() == epoch);
  }

  private void note(List<Wrong> found) {
    for (Wrong one : found) {
      if (wrongNames.add(nameOf(one.claim().answer()))) {
        wrong.add(one);
      }
    }
  }

  private static List<Long> nameOf(Answer answer) {
    return List.of(answer.query(), answer.epoch(), (long) answer.revision());
  }
}
