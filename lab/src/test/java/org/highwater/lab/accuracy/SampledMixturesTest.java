package org.highwater.lab.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.highwater.core.answer.Answer;
import org.highwater.core.budget.Verdict;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.lab.accuracy.Pipeline.Row;
import org.highwater.lab.accuracy.SampledFleet.Router;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Promise 5 for random queries on random mixtures of sampled traffic. */
@Tag("slow")
class SampledMixturesTest {
  private static final int SEEDS = 12;
  private static final int CUSTOMERS = 12;
  private static final int QUERIES = 60;
  private static final int WINDOW_EPOCHS = 4;
  private static final int ALL = -1;

  /** The samples of one epoch in the whole fleet, at most. */
  private static final double SAMPLES = 100_000;

  /** A sum over one customer's traffic, or over {@link #ALL}. */
  private record Scope(int customer, boolean inBytes) {
    double at(List<Row> trains) {
      return trains.stream()
          .filter(train -> customer == ALL || train.dstLow() >>> 16 == prefixOf(customer))
          .mapToDouble(train -> (double) (inBytes ? train.bytes() : train.packets()))
          .sum();
    }

    double in(List<List<Row>> traffic) {
      return traffic.stream().mapToDouble(this::at).sum();
    }

    boolean isInside(Envelope envelope, List<List<Row>> traffic) {
      return in(traffic) <= envelope.total()
          && traffic.stream().allMatch(trains -> at(trains) <= envelope.busiestSwitch());
    }
  }

  private SplittableRandom random;
  private int admitted;
  private int covered;
  private int promised;
  private final List<String> broken = new ArrayList<>();

  @Test
  void envelopesCoverTheirTrafficAndEveryAnswerInsideOneIsOkAndRight() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      run(seed);
    }

    assertThat(broken).isEmpty();
    assertThat(covered).isGreaterThanOrEqualTo((int) Math.ceil(0.98 * admitted));
    assertThat(admitted).isGreaterThan(SEEDS * QUERIES / 4);
    assertThat(promised).isGreaterThan(5 * admitted);
  }

  private void run(long seed) {
    random = new SplittableRandom(seed);
    List<Router> routers = routers();
    List<List<Row>> steady = mixture(routers);
    Map<Long, Scope> scopes = new HashMap<>();
    try (SampledFleet fleet = new SampledFleet(routers, seed)) {
      for (int epoch = 0; epoch < 3; epoch++) {
        fleet.play(steady);
      }
      for (int n = 0; n < QUERIES; n++) {
        Scope scope =
            new Scope(Math.max(ALL, random.nextInt(-2, CUSTOMERS)), random.nextInt(3) > 0);
        if (fleet.submit(query(scope, steady)) instanceof Verdict.Admitted fits) {
          scopes.put(scopes.size() + 1L, scope);
          admitted++;
          covered += scope.isInside(fits.envelope(), steady) ? 1 : 0;
        }
      }
      List<List<List<Row>>> epochs = new ArrayList<>();
      for (int epoch = 0; epoch < WINDOW_EPOCHS + 5; epoch++) {
        epochs.add(epoch <= WINDOW_EPOCHS ? steady : withFlood(steady));
        for (Answer answer : fleet.play(epochs.getLast())) {
          judge(seed, answer, fleet.queryOf(answer), scopes.get(answer.query()), epochs);
        }
      }
      assertThat(fleet.wrong()).as("seed %d", seed).isEmpty();
    }
  }

  private void judge(
      long seed, Answer answer, PlannedQuery planned, Scope scope, List<List<List<Row>>> epochs) {
    Envelope envelope = planned.envelope();
    int first = epochs.size() - planned.query().windowEpochs();
    List<List<List<Row>>> window = epochs.subList(Math.max(0, first), epochs.size());
    boolean isCovered = envelope.leavesRoomForSampling() || answer.sampled().isEmpty();
    if (isCovered
        && (first >= 0 || !envelope.needsFullWindow())
        && window.stream().allMatch(traffic -> scope.isInside(envelope, traffic))) {
      promised++;
      if (answer.status() != Answer.Status.OK) {
        broken.add(
            "seed %d, epoch %d: %s has %.3f: %s"
                .formatted(
                    seed,
                    epochs.size(),
                    QueryText.print(planned.query()),
                    answer.epsilon(),
                    answer.reason()));
      }
    }
  }

  private List<Router> routers() {
    int count = pick(1, 2, 3, 8, 120);
    int usual = pick(256, 1_024, 4_096);
    double lostPart = pick(0.0, 0.0, 0.001);
    List<Router> routers = new ArrayList<>(List.of(new Router(usual, lostPart)));
    while (routers.size() < count) {
      routers.add(new Router(pick(usual, usual, usual, usual / 4, 1), lostPart));
    }
    return routers;
  }

  /** Customers differ a thousandfold in size, and in their packets, skew and routers. */
  private List<List<Row>> mixture(List<Router> routers) {
    List<List<Row>> traffic =
        Stream.<List<Row>>generate(ArrayList::new).limit(routers.size()).toList();
    for (int customer = 0; customer < CUSTOMERS; customer++) {
      double packets =
          routers.getFirst().rate() * SAMPLES / 4 * Math.pow(1e-3, random.nextDouble());
      int size = random.nextInt(30) == 0 ? 9_000 : pick(60, 500, 1_000, 1_500);
      int flows = pick(20, 300, 2_000);
      int hosts = pick(4, 200, 60_000);
      double skew = pick(1.0, 3.0, 8.0);
      int firstRouter = random.nextInt(routers.size());
      int spread = pick(1, 3, routers.size());
      for (int flow = 0; flow < flows; flow++) {
        long host = (long) (hosts * Math.pow(random.nextDouble(), skew));
        long length = 1 + (long) (packets / flows * random.nextExponential());
        traffic
            .get((firstRouter + random.nextInt(spread)) % routers.size())
            .add(train(prefixOf(customer) << 16 | host, length, size));
      }
    }
    return traffic;
  }

  /** A third of the customers each get one more train at some router, of any size. */
  private List<List<Row>> withFlood(List<List<Row>> steady) {
    List<List<Row>> traffic = steady.stream().<List<Row>>map(ArrayList::new).toList();
    double most = new Scope(ALL, false).in(steady) / 2;
    for (int flood = 0; flood < CUSTOMERS / 3; flood++) {
      traffic
          .get(random.nextInt(traffic.size()))
          .add(
              train(
                  prefixOf(random.nextInt(CUSTOMERS)) << 16 | 1,
                  (long) (most * Math.pow(0.01, random.nextDouble())),
                  pick(60, 1_500)));
    }
    return traffic;
  }

  private Row train(long destination, long packets, int size) {
    Row one = Row.v4(random.nextLong(1L << 32), destination, size);
    return new Row(0, one.srcLow(), 0, destination, one.header(), packets, packets * size);
  }

  private static long prefixOf(int customer) {
    return 10L << 8 | customer;
  }

  private Query query(Scope scope, List<List<Row>> steady) {
    int epochs = pick(1, 1, WINDOW_EPOCHS);
    double part = 0.5 * Math.pow(0.02, random.nextDouble());
    double whole = new Scope(ALL, scope.inBytes()).in(steady);
    String share = String.format(Locale.ROOT, "%.2f%%", 100 * part);
    return QueryText.parse(
        "SELECT %s %s HAVING SUM(%s) > %s %s WITHIN %d%%"
            .formatted(
                pick("dst_ip", "dst_ip", "dst_ip/24", "src_ip/8", "dst_ip/16..32"),
                scope.customer() == ALL
                    ? ""
                    : "WHERE dst_ip IN (10.%d.0.0/16)".formatted(scope.customer()),
                scope.inBytes() ? "bytes" : "packets",
                pick(Long.toString((long) (epochs * part * whole)), share, share + " OF matched"),
                epochs == 1 ? "" : "OVER %ds".formatted(5 * epochs),
                pick(10, 20, 30, 50)));
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
