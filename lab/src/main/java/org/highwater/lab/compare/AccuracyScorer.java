package org.highwater.lab.compare;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Filter;
import org.highwater.core.query.Query;
import org.highwater.lab.bench.score.ExpectedAnswer;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.Question;
import org.highwater.lab.oracle.Truth;
import org.highwater.lab.traffic.Workload;

/**
 * Checks each method's keys against the whole network's traffic. The methods are Highwater, pmacct,
 * and then the lossless samplers. A sampler lists the keys whose scaled-up value reaches the
 * threshold.
 */
final class AccuracyScorer {
  /** The lowest cut-off that is tried for a distinct count. */
  private static final int FEWEST_ITEMS = 5;

  private final Workload workload;
  private final List<Query> queries;
  private final List<ExpectedAnswer> dues;
  private final Pmacct pmacct;
  private final List<Sampling> samplers;
  private final DeviceSet all;
  private final Mistakes[][] mistakes;

  AccuracyScorer(
      Workload workload,
      List<Query> queries,
      List<ExpectedAnswer> dues,
      Pmacct pmacct,
      List<Sampling> samplers) {
    this.workload = workload;
    this.queries = queries;
    this.dues = dues;
    this.pmacct = pmacct;
    this.samplers = samplers;
    all = DeviceSet.parse("0-" + (workload.switches() - 1));
    mistakes = new Mistakes[queries.size()][2 + samplers.size()];
    Arrays.stream(mistakes).forEach(row -> Arrays.fill(row, Mistakes.NONE));
  }

  /** By method, over the epochs scored so far. */
  List<Mistakes> mistakes(int query) {
    return List.of(mistakes[query]);
  }

  void score(long epoch) {
    List<List<Map<List<Object>, Long>>> byMethod = new ArrayList<>();
    byMethod.add(queries.stream().map(query -> byHighwater(query, epoch)).toList());
    byMethod.add(queries.parallelStream().map(query -> byPmacct(query, epoch)).toList());
    for (Sampling sampler : samplers) {
      List<Question> questions = queries.stream().map(q -> asked(q, q.filter())).toList();
      Oracle oracle = new Oracle(sampler, sampler.expectedSamples(epoch));
      byMethod.add(oracle.truths(epoch, all, questions).stream().map(Truth::values).toList());
    }
    List<Question> questions =
        IntStream.range(0, queries.size())
            .mapToObj(
                i ->
                    new Question(
                        queries.get(i),
                        byMethod.stream()
                            .flatMap(method -> method.get(i).keySet().stream())
                            .distinct()
                            .toList()))
            .toList();
    List<Truth> truths = Oracle.of(workload).truths(epoch, all, questions);
    for (int i = 0; i < queries.size(); i++) {
      for (int method = 0; method < byMethod.size(); method++) {
        Query query = queries.get(i);
        Map<List<Object>, Long> seen = byMethod.get(method).get(i);
        mistakes[i][method] =
            mistakes[i][method].plus(
                method > 0 && query.measure().isDistinct()
                    ? Mistakes.atBestCutOff(query, truths.get(i), seen)
                    : Mistakes.of(query, truths.get(i), seen.keySet()));
      }
    }
  }

  private Map<List<Object>, Long> byHighwater(Query query, long epoch) {
    Map<List<Object>, Long> listed = new HashMap<>();
    for (ExpectedAnswer due : dues) {
      if (due.epoch() == epoch && due.submission().query().equals(query) && !due.isMissing()) {
        due.answer().keys().forEach(key -> listed.put(key.key(), (long) key.estimate()));
      }
    }
    return listed;
  }

  /** Its rows have passed the filter already. */
  private Map<List<Object>, Long> byPmacct(Query query, long epoch) {
    List<RecordBatch> rows = PmacctOutput.read(pmacct.files(query, epoch));
    Oracle oracle =
        new Oracle((device, any, into) -> rows.forEach(into), rows.size() * RecordBatch.CAPACITY);
    List<Question> question = List.of(asked(query, Filter.ALL));
    return oracle.truths(epoch, DeviceSet.parse("0"), question).get(0).values();
  }

  private static Question asked(Query query, Filter filter) {
    Query same =
        new Query(
            query.name(),
            query.key(),
            query.measure(),
            filter,
            query.threshold(),
            query.epsilon(),
            query.delta());
    return Question.of(query.measure().isDistinct() ? same.withThreshold(FEWEST_ITEMS) : same);
  }
}
