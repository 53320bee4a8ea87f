package org.highwater.lab.bench.score;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.time.Epochs;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.Submission.Purpose;

/**
 * A run's figures. Their names, in snake case, are those of the JSON report, and so must not
 * change.
 *
 * @param waitMs from the close until a client had read the answer; infinite if it was missing,
 *     wrong or not {@code ok}
 * @param readMs the same for the answers that were read, whatever they said
 * @param proposedMs from the close until a coordinator proposed the answer, by its own clock
 * @param admitMs until the batch of the whole mix had its reply
 * @param replyMs until a query that was submitted alone was acknowledged or refused
 * @param churnReplyMs the same for churn's arrivals alone, which meet a loaded cluster
 */
public record Figures(
    String workload,
    long firstEpoch,
    int epochs,
    int clients,
    int healthySwitches,
    Admitted mix,
    Admitted churn,
    double admitMs,
    Quantiles replyMs,
    Quantiles churnReplyMs,
    Answers answers,
    Coverage contributing,
    Quantiles waitMs,
    Quantiles readMs,
    Quantiles proposedMs,
    Usage usage,
    int streamMoves,
    List<Reason> degradedReasons,
    List<Reason> refusalReasons,
    List<Reason> failures,
    List<String> wrongAnswers,
    List<String> missingAnswers,
    List<Epoch> series) {
  private static final int EXAMPLES = 5;

  /** Of the queries that were offered. */
  public record Admitted(int offered, int admitted) {}

  /**
   * @param due in the measured epochs, as are {@code ok} and {@code revisions}
   * @param notOkInWarmUp read before the measured epochs
   * @param missing in the whole run, as are the rest
   */
  public record Answers(
      int due,
      long ok,
      double shareOk,
      long revisions,
      long notOkInWarmUp,
      long missing,
      int wrong,
      int checkedInFormAndPlantedKeys,
      int checkedExactly,
      int epochsCheckedExactly) {}

  /** Messages that differ only in their numbers count as one. */
  public record Reason(int count, String example) {}

  /** One epoch of the run, warm-up included. */
  public record Epoch(
      long epoch,
      int due,
      double shareOk,
      Coverage contributing,
      Quantiles readMs,
      Quantiles proposedMs,
      Usage usage) {}

  private record Message(String subject, String text) {
    String pattern() {
      return subject.replaceAll("-.*", "") + text.replaceAll("\\d[\\d.,eE-]*", "");
    }
  }

  public static Figures of(Outcome outcome) {
    List<ExpectedAnswer> dues = outcome.measured();
    List<Submission> asked =
        outcome.submissions().stream().filter(one -> one.purpose() != Purpose.PROBE).toList();
    return new Figures(
        outcome.workload().toString(),
        outcome.firstEpoch(),
        (int) (outcome.lastEpoch() - outcome.firstEpoch() + 1),
        outcome.clients(),
        outcome.healthy().size(),
        admitted(outcome.submitted(Purpose.MIX)),
        admitted(outcome.submitted(Purpose.CHURN)),
        outcome.admitMs(),
        replies(
            outcome.submissions().stream().filter(one -> one.purpose() != Purpose.MIX).toList()),
        replies(outcome.submitted(Purpose.CHURN)),
        answers(outcome, dues),
        Coverage.of(outcome, dues),
        Quantiles.of(dues.stream().mapToDouble(outcome::waitMs)),
        read(dues),
        proposed(dues),
        Usage.of(outcome.readings(), outcome.firstEpoch(), outcome.lastEpoch()),
        outcome.streamMoves(),
        commonest(arrived(outcome.dues()).filter(due -> !due.isOk()).map(Figures::whyNotOk)),
        commonest(asked.stream().filter(Submission::isRefused).map(Figures::whyRefused)),
        commonest(outcome.failures().stream().map(failure -> new Message("", failure))),
        outcome.audit().wrong().stream().limit(EXAMPLES).map(Object::toString).toList(),
        outcome.dues().stream()
            .filter(ExpectedAnswer::isMissing)
            .limit(EXAMPLES)
            .map(due -> requireNonNull(due.submission().saved()).id() + " epoch " + due.epoch())
            .toList(),
        series(outcome));
  }

  /** The lowest value of a figure in any measured epoch; NaN if there is none. */
  public double leastInAnEpoch(ToDoubleFunction<Epoch> figure) {
    return series.stream()
        .filter(each -> each.epoch() >= firstEpoch)
        .mapToDouble(figure)
        .min()
        .orElse(Double.NaN);
  }

  private static Admitted admitted(List<Submission> offered) {
    return new Admitted(
        offered.size(), (int) offered.stream().filter(Submission::isAdmitted).count());
  }

  private static Answers answers(Outcome outcome, List<ExpectedAnswer> dues) {
    return new Answers(
        dues.size(),
        dues.stream().filter(ExpectedAnswer::isOk).count(),
        Outcome.shareOk(dues),
        arrived(dues).mapToLong(due -> due.revisions().size() - 1).sum(),
        arrived(outcome.between(0, outcome.firstEpoch() - 1)).filter(due -> !due.isOk()).count(),
        outcome.dues().stream().filter(ExpectedAnswer::isMissing).count(),
        outcome.audit().wrong().size(),
        outcome.audit().checkedInForm(),
        outcome.audit().checkedExactly(),
        outcome.audit().epochsCheckedExactly());
  }

  private static List<Epoch> series(Outcome outcome) {
    List<Epoch> series = new ArrayList<>();
    outcome.dues().stream()
        .collect(Collectors.groupingBy(ExpectedAnswer::epoch, TreeMap::new, Collectors.toList()))
        .forEach(
            (epoch, dues) ->
                series.add(
                    new Epoch(
                        epoch,
                        dues.size(),
                        Outcome.shareOk(dues),
                        Coverage.of(outcome, dues),
                        read(dues),
                        proposed(dues),
                        Usage.of(outcome.readings(), epoch, epoch))));
    return series;
  }

  private static Quantiles replies(List<Submission> submissions) {
    return Quantiles.of(submissions.stream().mapToDouble(Submission::replyMs));
  }

  private static Quantiles read(List<ExpectedAnswer> dues) {
    return Quantiles.of(arrived(dues).mapToDouble(ExpectedAnswer::readAfterMs));
  }

  private static Quantiles proposed(List<ExpectedAnswer> dues) {
    return Quantiles.of(
        arrived(dues)
            .mapToDouble(due -> due.answer().publishedAtMs() - Epochs.closeMs(due.epoch())));
  }

  private static Stream<ExpectedAnswer> arrived(List<ExpectedAnswer> dues) {
    return dues.stream().filter(due -> !due.isMissing());
  }

  private static Message whyNotOk(ExpectedAnswer due) {
    Answer answer = due.answer();
    String reason = answer.reason() == null ? answer.status().toString() : answer.reason();
    return new Message(due.submission().query().name() + ": ", reason);
  }

  private static Message whyRefused(Submission refused) {
    return new Message(
        refused.query().name() + ": ", requireNonNull(refused.problem()).path("detail").asText());
  }

  private static List<Reason> commonest(Stream<Message> messages) {
    Map<String, List<Message>> alike = messages.collect(Collectors.groupingBy(Message::pattern));
    return alike.values().stream()
        .map(group -> new Reason(group.size(), group.get(0).subject() + group.get(0).text()))
        .sorted(Comparator.comparingInt(Reason::count).reversed())
        .limit(EXAMPLES)
        .toList();
  }
}
