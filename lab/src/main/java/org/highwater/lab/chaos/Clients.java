package org.highwater.lab.chaos;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;
import org.highwater.lab.attack.Attacker;
import org.highwater.lab.backlog.UnhealthySetup;
import org.highwater.lab.history.AnswerName;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Backlog;
import org.highwater.lab.history.Entry.Load;
import org.highwater.lab.history.Entry.Sighting;
import org.highwater.lab.history.Fault;
import org.highwater.lab.history.RecordFiles;
import org.highwater.lab.history.Recording;
import org.highwater.lab.history.Run;
import org.highwater.lab.live.LiveFeed;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Everyone who uses the cluster while it is being broken, with all that they send and get recorded.
 * Each coordinator has a reader that never leaves it, and is asked for what was just read
 * elsewhere. Two more readers keep changing coordinator, one of which follows only one query.
 * Another keeps ceasing to read.
 */
public final class Clients implements AutoCloseable {
  private static final Duration LIMIT = Duration.ofSeconds(90);

  /** How long the slow reader stops reading. Chosen by judgement. */
  private static final long STALL_MS = 45_000;

  /** Long enough for the last epoch's deadline, and a revision. */
  private static final long LAST_WAIT_MS = 5_000;

  /** After the last close, every report of the last fault is due within this time. */
  private static final long LATE_REPORTS_WAIT_MS = Epochs.LATE_REPORT_MS;

  /** A switch that a fault named this recently may have a right to be missing. */
  private static final long RECENT_FAULT_MS = 120_000;

  private final Target target;
  private final Workload workload;
  private final boolean live;
  private final RecordFiles files;
  private final Recording recording;
  private final Api api;
  private final Operators operators;
  private final Administrator administrator;
  private final long startMs = System.currentTimeMillis();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> loops = new ArrayList<>();
  private final List<StreamReader> readers = new ArrayList<>();
  private final List<AnswerName> seen = Collections.synchronizedList(new ArrayList<>());
  private final List<InterfaceCapture> captures = new CopyOnWriteArrayList<>();
  private volatile boolean finishing;
  private boolean isUnhealthy;

  /** Null if there is none. */
  private @Nullable Attacker attacker;

  private interface Step {
    void run() throws InterruptedException;
  }

  public Clients(Target target, Workload workload, boolean live, int queries, RecordFiles files)
      throws IOException {
    this.target = target;
    this.workload = workload;
    this.live = live;
    this.files = files;
    this.recording = new Recording(files);
    this.api = new Api(target, recording);
    BitSet exported = new BitSet();
    IntStream.range(0, live ? workload.switches() : 0)
        .filter(LiveFeed::isExported)
        .forEach(exported::set);
    this.operators =
        new Operators(
            api,
            target.coordinators(),
            new StandardMix(workload, queries),
            DeviceSet.copyOf(exported));
    this.administrator = new Administrator(target, api, operators, recording);
  }

  /** Returns when the mix has been submitted. */
  public void start() throws IOException, InterruptedException {
    for (Target.Interface each : target.interfaces()) {
      captures.add(new InterfaceCapture(each));
    }
    for (String coordinator : target.coordinators()) {
      StreamReader reader = reader(coordinator);
      repeat(0, () -> reader.follow(coordinator, () -> true));
      repeat(200, () -> api.isReady(coordinator));
      repeat(100, () -> reread(coordinator));
      repeat(7_000, () -> pollStatus(coordinator));
    }
    roam(reader("roaming"));
    stall(reader("stalling"));
    repeat(
        5_000,
        () ->
            recording.add(
                new Load(
                    System.currentTimeMillis(),
                    ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage())));
    String watched = administrator.start();
    roam(new StreamReader(Sighting.ONLY + watched, target, recording, Epochs.at(startMs), _ -> {}));
    for (String coordinator : target.coordinators()) {
      repeat(700, () -> administrator.read(coordinator));
    }
    operators.submitAll(LIMIT);
    repeat(
        0,
        () -> {
          Thread.sleep(Administrator.ROUND_MS);
          if (!finishing) {
            operators.unlessBusy(administrator::makeChanges);
          }
        });
    if (attacker != null) {
      repeat(0, attacker::round);
    }
    repeat(
        1_000,
        () -> {
          if (!finishing) {
            operators.churn();
          }
        });
  }

  /** Call before {@link #start}. The attacks go on until the record ends. */
  public void addAttacker(Path lab) throws IOException {
    attacker = new Attacker(lab, target.token(), workload.switches(), recording::add);
  }

  /** Says that the fleet is unhealthy, and records how its backlogs went. */
  void addBacklogs(List<Backlog> readings) {
    isUnhealthy = true;
    readings.forEach(recording::add);
  }

  /** Cancels every query, and reads the whole history once more from every coordinator. */
  public void finish(long seed) throws IOException, InterruptedException {
    finishing = true;
    Future<?> removal =
        threads.submit(
            () -> {
              administrator.removeRule();
              return null;
            });
    long lastEpoch =
        Math.min(operators.cancelAll(LIMIT), Epochs.at(System.currentTimeMillis()) + 4);
    Thread.sleep(
        Math.max(0, Epochs.closeMs(lastEpoch) + LAST_WAIT_MS - System.currentTimeMillis()));
    awaitLateReports(Epochs.closeMs(lastEpoch) + LATE_REPORTS_WAIT_MS);
    while (!removal.isDone()
        && System.currentTimeMillis() < Epochs.closeMs(lastEpoch) + LIMIT.toMillis()) {
      Thread.sleep(100);
    }
    rethrowIfEnded(removal);
    long endMs = System.currentTimeMillis();
    long events = readers.stream().mapToLong(StreamReader::events).max().orElseThrow();
    for (String coordinator : target.coordinators()) {
      api.list(coordinator);
      api.get(Ask.AUDIT, coordinator, "/v1/audit?limit=10000");
      administrator.explainLargestFilter(coordinator);
      // A coordinator that is gone for good shows in the faults, or as a failed recovery.
      if (api.isReady(coordinator)) {
        StreamReader reader = reader(coordinator + "-again");
        repeat(0, () -> reader.follow(coordinator, () -> true));
      }
    }
    while (readers.stream().anyMatch(reader -> reader.events() < events)
        && System.currentTimeMillis() < endMs + LIMIT.toMillis()) {
      Thread.sleep(100);
    }
    for (Future<?> loop : loops) {
      rethrowIfEnded(loop);
    }
    captures.forEach(capture -> recording.add(capture.finish()));
    files.write(
        new Run(
            workload.toString(),
            seed,
            target.coordinators(),
            startMs,
            endMs,
            live,
            attacker != null,
            isUnhealthy));
  }

  /**
   * The checker cannot demand a revision that was not yet due at the end. So the record goes on for
   * as long as an answer lacks a switch that nothing happened to.
   */
  private void awaitLateReports(long limitMs) throws IOException, InterruptedException {
    DeviceSet healthy = DeviceSet.parse("0-" + (workload.switches() - 1));
    if (isUnhealthy) {
      UnhealthySetup setup = new UnhealthySetup(workload.switches());
      healthy = healthy.minus(setup.dead()).minus(setup.lagging());
    }
    for (Fault fault : files.readFaults()) {
      if (fault.endMs() > System.currentTimeMillis() - RECENT_FAULT_MS) {
        healthy = healthy.minus(fault.switchIds());
      }
    }
    while (recording.lacksAnyOf(healthy) && System.currentTimeMillis() < limitMs) {
      Thread.sleep(250);
    }
  }

  @Override
  public void close() throws IOException {
    administrator.close();
    captures.forEach(InterfaceCapture::close);
    threads.shutdownNow();
    try {
      operators.stop();
      threads.awaitTermination(10, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (attacker != null) {
      attacker.close();
    }
    recording.close();
  }

  Api api() {
    return api;
  }

  Operators operators() {
    return operators;
  }

  Recording recording() {
    return recording;
  }

  private StreamReader reader(String name) {
    StreamReader reader =
        new StreamReader(
            name,
            target,
            recording,
            Epochs.at(startMs),
            target.apis().containsKey(name) ? seen::add : answer -> {});
    readers.add(reader);
    return reader;
  }

  /** Leaves at any line, in the middle of an epoch's answers too. */
  private void roam(StreamReader reader) {
    repeat(
        0,
        () -> {
          long untilMs = System.currentTimeMillis() + 2_000;
          long untilEvent = reader.events() + ThreadLocalRandom.current().nextInt(50, 2_000);
          reader.follow(
              anyCoordinator(),
              () -> System.currentTimeMillis() < untilMs && reader.events() < untilEvent);
        });
  }

  private void stall(StreamReader reader) {
    AtomicLong readUntilMs = new AtomicLong(startMs + Epochs.LENGTH_MS);
    StreamReader.KeepReading stalling =
        () -> {
          if (System.currentTimeMillis() > readUntilMs.get()) {
            while (!finishing && System.currentTimeMillis() < readUntilMs.get() + STALL_MS) {
              Thread.sleep(100);
            }
            readUntilMs.set(System.currentTimeMillis() + Epochs.LENGTH_MS);
          }
          return true;
        };
    repeat(0, () -> reader.follow(anyCoordinator(), stalling));
  }

  /** The newest answer shows a coordinator that is behind; an old one, a disk that has lost it. */
  private void reread(String coordinator) throws InterruptedException {
    int count = seen.size();
    if (count > 0) {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      api.read(coordinator, seen.get(random.nextInt(3) > 0 ? count - 1 : random.nextInt(count)));
    }
  }

  private void pollStatus(String coordinator) throws InterruptedException {
    api.list(coordinator);
    api.devices(coordinator);
    api.misbehave(coordinator);
  }

  private String anyCoordinator() {
    return target.coordinators().get(ThreadLocalRandom.current().nextInt(target.apis().size()));
  }

  private void repeat(long pauseMs, Step step) {
    loops.add(
        threads.submit(
            () -> {
              while (!threads.isShutdown()) {
                step.run();
                Thread.sleep(pauseMs);
              }
              return null;
            }));
  }

  /** A client that died would leave a record that passes for want of evidence. */
  private static void rethrowIfEnded(Future<?> loop) throws IOException, InterruptedException {
    try {
      if (loop.isDone()) {
        loop.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("a recording client failed: " + e.getCause(), e);
    }
  }
}
