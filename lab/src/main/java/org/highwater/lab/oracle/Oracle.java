package org.highwater.lab.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Query;
import org.highwater.lab.traffic.Workload;

/**
 * Counts the traffic itself, to say what an answer should have been. It shares no filtering or
 * counting code with the product. It works on all cores, through the common pool.
 */
public final class Oracle {
  private static final int THREADS = Runtime.getRuntime().availableProcessors();

  private final Replay traffic;
  private final ListHistory history;
  private final double expectedRecords;

  /** An answer, and the query that it is an answer to. */
  public record Claim(Query query, Answer answer) {}

  /** A claim that is wrong, and the ways in which it is. */
  public record Wrong(Claim claim, List<String> faults) {
    @Override
    public String toString() {
      Answer answer = claim.answer();
      return "q-%d (%s) epoch %d revision %d: %s"
          .formatted(
              answer.query(),
              claim.query().name(),
              answer.epoch(),
              answer.revision(),
              String.join("; ", faults.subList(0, Math.min(3, faults.size()))));
    }
  }

  /**
   * @param expectedRecords roughly how many an epoch has; sizes tables, and never changes a result
   */
  public Oracle(Replay traffic, double expectedRecords) {
    this(traffic, ListHistory.NONE, expectedRecords);
  }

  /** For queries that may use prefix lists. */
  public Oracle(Replay traffic, ListHistory history, double expectedRecords) {
    this.history = history;
    this.traffic = traffic;
    this.expectedRecords = expectedRecords;
  }

  public static Oracle of(Workload workload) {
    return new Oracle(Replay.of(workload), workload.nominalRecords());
  }

  /** Holds each claim to the traffic. See {@link AnswerForm} for what needs no traffic. */
  public List<Wrong> check(List<Claim> claims) {
    List<Wrong> wrong = new ArrayList<>();
    byScope(claims)
        .forEach(
            (scope, group) -> {
              List<Question> questions =
                  group.stream().map(c -> Question.about(c.query(), c.answer())).toList();
              List<Truth> truths = truths(scope, questions);
              for (int i = 0; i < group.size(); i++) {
                List<String> faults = Clauses.faults(group.get(i).answer(), truths.get(i));
                if (!faults.isEmpty()) {
                  wrong.add(new Wrong(group.get(i), faults));
                }
              }
            });
    return wrong;
  }

  /** One truth for each question, from two passes over the contributors' records. */
  public List<Truth> truths(long epoch, DeviceSet contributors, List<Question> questions) {
    return truths(CountedReports.of(epoch, contributors), questions);
  }

  /** The same over a window. Records have their own epoch's labels, and keys their last limits. */
  public List<Truth> truths(CountedReports reports, List<Question> questions) {
    long last = reports.lastEpoch();
    long first = reports.byEpoch().keySet().stream().min(Long::compare).orElse(last);
    Function<String, Labels> lists = Labels.inEpoch(history, last);
    List<ExactCount> exactCounts = new ArrayList<>();
    for (Question question : questions) {
      ListColumn column = question.query().threshold().byLabel();
      OwnThresholds own =
          column == null ? null : new OwnThresholds(question.query(), column, history, first, last);
      exactCounts.add(
          new ExactCount(
              question, lists, own, THREADS, expectedRecords * reports.byEpoch().size()));
    }
    Pass pass = new Pass(exactCounts, questions);
    reports.byEpoch().forEach((epoch, counted) -> pass.run(epoch, counted, true));
    exactCounts.parallelStream()
        .forEach(t -> t.chooseBuckets(pass.bytes.sum(), pass.packets.sum()));
    reports.byEpoch().forEach((epoch, counted) -> pass.run(epoch, counted, false));
    return exactCounts.parallelStream().map(ExactCount::truth).toList();
  }

  /** The groups of claims that one replay can serve. */
  public static Map<CountedReports, List<Claim>> byScope(List<Claim> claims) {
    return claims.stream().collect(Collectors.groupingBy(c -> CountedReports.of(c.answer())));
  }

  private record Job(int device, Replay.Piece piece) {}

  private final class Pass {
    private final ExactCount[] exactCounts;
    private final Shortlist shortlist;
    private final LongAdder bytes = new LongAdder();
    private final LongAdder packets = new LongAdder();

    Pass(List<ExactCount> exactCounts, List<Question> questions) {
      this.exactCounts = exactCounts.toArray(ExactCount[]::new);
      this.shortlist = new Shortlist(questions.stream().map(q -> q.query().filter()).toList());
    }

    void run(long epoch, DeviceSet contributors, boolean first) {
      Function<String, Labels> lists = Labels.inEpoch(history, epoch);
      Arrays.stream(exactCounts).forEach(count -> count.use(lists));
      Queue<Job> jobs = new ConcurrentLinkedQueue<>();
      contributors.stream()
          .forEach(
              device ->
                  traffic.pieces(device, epoch).forEach(piece -> jobs.add(new Job(device, piece))));
      IntStream.range(0, THREADS)
          .parallel()
          .forEach(
              thread -> {
                Flow[] flows = new Flow[RecordBatch.CAPACITY];
                Arrays.setAll(flows, row -> new Flow());
                for (Job job = jobs.poll(); job != null; job = jobs.poll()) {
                  int device = job.device();
                  job.piece().play(batch -> take(thread, flows, device, batch, first));
                }
              });
    }

    private void take(int thread, Flow[] flows, int device, RecordBatch batch, boolean first) {
      long batchBytes = 0;
      long batchPackets = 0;
      for (int row = 0; row < batch.size; row++) {
        Flow flow = flows[row];
        flow.load(device, batch, row);
        batchBytes += flow.bytes;
        batchPackets += flow.packets;
        for (int list = 0; list < Shortlist.LISTS; list++) {
          for (int index : shortlist.list(list, flow)) {
            exactCounts[index].take(thread, flow);
          }
        }
      }
      for (int index : shortlist.unfiled()) {
        for (int row = 0; row < batch.size; row++) {
          exactCounts[index].take(thread, flows[row]);
        }
      }
      if (first) {
        bytes.add(batchBytes);
        packets.add(batchPackets);
      }
    }
  }
}
