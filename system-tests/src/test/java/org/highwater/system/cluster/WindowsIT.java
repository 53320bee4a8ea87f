package org.highwater.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.highwater.client.HighwaterClient;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabProcess;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.oracle.AnswerForm;
import org.highwater.lab.oracle.CountedReports;
import org.highwater.lab.oracle.Oracle;
import org.highwater.lab.oracle.WindowRules;
import org.highwater.language.QueryText;
import org.highwater.system.support.Reader;
import org.highwater.system.support.Shell;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Sliding windows on real processes, through faults, with keys planted just outside the band. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WindowsIT {
  private static final int SWITCHES = 4;
  private static final DeviceSet ALL = DeviceSet.parse("0-3");
  private static final int TRACE_EPOCHS = 120;
  private static final List<Query> QUERIES =
      Stream.of(
              "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 OVER 1m WITHIN 25%",
              "SELECT src_ip HAVING SUM(packets) > 1000 OVER 30s WITHIN 25%",
              "SELECT src_ip HAVING SUM(bytes) > 1% OVER 5m WITHIN 20% LIMIT 3")
          .map(QueryText::parse)
          .toList();

  private final List<Reader> readers = new ArrayList<>();
  private final long traceStart = Epochs.at(System.currentTimeMillis());
  private Path directory;
  private Cluster cluster;
  private HighwaterClient client;

  /**
   * Source 1 scans 300 new destinations an epoch. Sources 2 and 3 are just above and just below the
   * first two queries' bands. Source 4 comes back to the same 1,499, and 200 others send one
   * packet.
   */
  private void play(int device, long epoch, Consumer<RecordBatch> consumer) {
    RecordBatch batch = new RecordBatch();
    long age = epoch - traceStart;
    int[] destinations = {300, 209, 124, 1_499};
    for (int source = 1; source <= 204; source++) {
      int count = source <= destinations.length ? destinations[source - 1] : 1;
      for (long i = (device + source + age) % SWITCHES; i < count; i += SWITCHES) {
        if (batch.isFull()) {
          consumer.accept(batch);
          batch.size = 0;
        }
        long destination = (source == 4 ? 0 : age * count) + i;
        batch.add(
            Epochs.startMs(epoch) + 20L * source,
            0,
            source,
            0,
            destination,
            Header.of(false, 1, 2, 17, 0),
            1,
            100);
      }
    }
    consumer.accept(batch);
  }

  @BeforeAll
  void up(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporary) throws Exception {
    directory = temporary.resolve("lab");
    Path traces = Files.createDirectories(temporary.resolve("traces"));
    for (int device = 0; device < SWITCHES; device++) {
      try (IpfixWriter writer = IpfixWriter.create(traces.resolve("switch-" + device + ".ipfix"))) {
        for (long epoch = traceStart; epoch < traceStart + TRACE_EPOCHS; epoch++) {
          play(device, epoch, batch -> write(batch, writer));
        }
      }
    }
    cluster =
        Cluster.up(
            new LabSpec(directory, new SwitchTraffic.Replayed(traces, 0))
                .switchesPerProcess(2)
                .lightLoad()
                .isolate(true));
    client = HighwaterClient.connect(cluster.apis(), cluster.token());
    QUERIES.forEach(query -> readers.add(new Reader(client, client.submit(query))));
    awaitAnswers();
  }

  private static void write(RecordBatch batch, IpfixWriter writer) {
    try {
      writer.write(batch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @AfterAll
  void down() throws IOException {
    Cluster.down(directory);
  }

  @Test
  void losingEveryCoordinatorInTurnMakesNoGap() throws Exception {
    long first = awaitWholeEpoch();
    for (LabProcess coordinator : cluster.coordinators()) {
      cluster.kill(coordinator.name());
      awaitAnswers();
      if (coordinator.name().endsWith("1")) {
        cluster.wipe(coordinator.name());
      }
      cluster.restart(coordinator.name());
      cluster.awaitHealthy();
    }

    awaitNoGapFrom(first);
    Answer scans =
        readers.getFirst().answer(Math.max(first + 11, readers.getFirst().presentEpoch() - 1));
    assertThat(scans.keys())
        .extracting(key -> key.key().getFirst())
        .containsExactlyInAnyOrder("0.0.0.1", "0.0.0.2");
    checkEveryRevisionThrough(scans.epoch());
  }

  @Test
  void killingAllCoordinatorsAtOnceMakesNoGap() throws Exception {
    long first = awaitWholeEpoch();
    cluster.restart(cluster.coordinators().stream().map(LabProcess::name).toArray(String[]::new));
    cluster.awaitHealthy();

    awaitNoGapFrom(first);
    checkEveryRevisionThrough(readers.getLast().presentEpoch() - 1);
  }

  @Test
  void aNewFilterRestartsAWindowAndALooserBoundDoesNot() throws Exception {
    Reader loosened = new Reader(client, client.submit(QUERIES.getFirst()));
    Reader filtered = new Reader(client, client.submit(QUERIES.getFirst()));
    filtered.answer(filtered.query().firstEpoch());

    client.edit(
        loosened.query().id(),
        QueryJson.readTree("{\"epsilon\": 0.5}".getBytes(StandardCharsets.UTF_8)));
    long from =
        client
            .edit(
                filtered.query().id(),
                QueryJson.readTree(
                    "{\"filter\": {\"proto\": [17]}}".getBytes(StandardCharsets.UTF_8)))
            .fromEpoch();

    Answer goesOn = loosened.answer(from);
    assertThat(goesOn.version()).isEqualTo(2);
    assertThat(goesOn.windowStartEpoch()).isEqualTo(loosened.query().firstEpoch());
    assertThat(
            new Oracle(this::play, 2_500)
                .check(List.of(new Oracle.Claim(QUERIES.getFirst().withEpsilon(0.5), goesOn))))
        .isEmpty();
    assertThat(filtered.answer(from).windowStartEpoch()).isEqualTo(from);
  }

  @Test
  void aLateSwitchFillsItsGapsAndARestartedOneLeavesOne() throws Exception {
    String late = cluster.switchProcesses().get(0).name();
    DeviceSet lateSwitches = DeviceSet.parse("0-1");
    awaitWholeEpoch();
    cluster.pause(late);
    cluster.cut(List.of(cluster.coordinators().getFirst().name()), false);
    long paused = awaitAnswers().getLast().epoch();
    assertThat(awaitAnswers().getLast().gaps().get(paused).containsAll(lateSwitches)).isTrue();
    cluster.heal();
    cluster.resume(late);
    Shell.await(
        "the late reports in a later window",
        () -> !awaitAnswers().getLast().gaps().containsKey(paused));

    String frozen = cluster.coordinators().getLast().name();
    cluster.pause(frozen);
    cluster.kill(late);
    long killed = awaitAnswers().getLast().epoch();
    cluster.resume(frozen);
    cluster.restart(late);

    long last = awaitWholeEpoch();
    assertThat(readers.getLast().answer(last).gaps().get(killed).containsAll(lateSwitches))
        .isTrue();
    checkEveryRevisionThrough(last);
  }

  /** Each query's first answer for the epoch that closes next. */
  private List<Answer> awaitAnswers() throws Exception {
    long epoch = readers.getLast().presentEpoch();
    List<Answer> answers = new ArrayList<>();
    for (Reader reader : readers) {
      answers.add(reader.answer(epoch));
    }
    return answers;
  }

  private void awaitNoGapFrom(long first) throws Exception {
    Shell.await(
        "windows without a gap from epoch " + first,
        () ->
            awaitAnswers().stream()
                .flatMap(answer -> answer.gaps().keySet().stream())
                .allMatch(epoch -> epoch < first));
  }

  /** Returns the next epoch whose first answer has every switch. */
  private long awaitWholeEpoch() throws Exception {
    AtomicReference<Answer> last = new AtomicReference<>();
    Shell.await(
        "an epoch with every switch",
        () -> {
          last.set(awaitAnswers().getLast());
          return CountedReports.of(last.get()).in(last.get().epoch()).equals(ALL);
        });
    return last.get().epoch();
  }

  private void checkEveryRevisionThrough(long last) throws Exception {
    for (int i = 0; i < QUERIES.size(); i++) {
      Query query = QUERIES.get(i);
      SavedQuery saved = readers.get(i).query();
      List<Answer> answers = new ArrayList<>();
      for (long epoch = saved.firstEpoch(); epoch <= last; epoch++) {
        for (Optional<Answer> next = Optional.of(readers.get(i).answer(epoch));
            next.isPresent();
            next = client.answer(saved.id(), epoch, next.get().revision() + 1)) {
          answers.add(next.get());
        }
      }
      long nowMs = System.currentTimeMillis();
      assertThat(answers).noneMatch(answer -> answer.status() == Answer.Status.DEGRADED);
      assertThat(answers).flatMap(answer -> AnswerForm.faults(query, answer, ALL)).isEmpty();
      assertThat(
              WindowRules.faults(
                  query,
                  saved.firstEpoch(),
                  Set.of(),
                  answers.stream()
                      .map(answer -> new WindowRules.Published(answer, nowMs))
                      .toList()))
          .isEmpty();
      assertThat(
              new Oracle(this::play, 2_500)
                  .check(answers.stream().map(answer -> new Oracle.Claim(query, answer)).toList()))
          .isEmpty();
    }
  }
}
