package org.highwater.lab.flood;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.highwater.client.HighwaterClient;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.flood.FloodTraffic.Flood;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;
import org.highwater.lab.live.Datagrams;
import org.highwater.lab.live.PcapWriter;
import org.highwater.lab.mix.StandardMix;
import org.highwater.lab.traffic.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Sets a cluster up as an operator would, with a query and an alert rule, and floods it at ten
 * times the threshold. It times each flood to a webhook, and holds every notice to the exact count.
 */
public final class FloodTrial implements Closeable {

  private static final int PATIENCE_MS = 120_000;

  /** Fifty of the sender's rounds. */
  private static final int SENDER_STALL_MS = 100;

  /**
   * @param tries of each shape
   * @param background the packets or samples a second at each switch, beside decoys and floods
   * @param mix the workload whose standard mix is submitted first, if any
   * @param faults whether coordinators and switches are killed and paused meanwhile
   * @param fastNetMonSeconds unless it is 0, FastNetMon takes the cluster's place, and averages
   *     over so long
   */
  public record Settings(
      FloodInput input,
      int switches,
      int tries,
      int background,
      @Nullable String mix,
      boolean faults,
      int fastNetMonSeconds,
      long seed) {}

  private final Settings settings;
  private final FloodInput input;
  private final Path directory;
  private final PacketCounts counts = new PacketCounts();
  private final Deque<Closeable> parts = new ArrayDeque<>();

  private List<Flood> floods = List.of();
  private long firstEpoch;
  private volatile boolean senderHasStalled;

  public FloodTrial(Settings settings, Path directory) {
    this.settings = settings;
    this.directory = directory.toAbsolutePath();
    input = settings.input();
  }

  public FloodResult run() throws IOException, InterruptedException {
    Webhook webhook = owned(new Webhook());
    FloodTraffic traffic =
        new FloodTraffic(
            input,
            settings.switches(),
            settings.background(),
            System.currentTimeMillis(),
            settings.seed());
    SwitchTraffic source =
        switch (input) {
          case PCAP -> writeTraces(traffic);
          case CAPTURE -> startLinks(traffic, webhook);
          case SFLOW -> startRouters(traffic, webhook);
        };
    if (settings.fastNetMonSeconds() > 0) {
      schedule(traffic, Epochs.at(System.currentTimeMillis()) + 3);
      sleepUntil(Epochs.closeMs(firstEpoch + settings.tries()));
      return new FloodResult(waits(webhook), List.of(), List.of(), 0);
    }
    return runCluster(source, traffic, webhook);
  }

  private FloodResult runCluster(SwitchTraffic source, FloodTraffic traffic, Webhook webhook)
      throws IOException, InterruptedException {
    // The routers of one port share a process.
    int perProcess =
        input == FloodInput.SFLOW ? settings.switches() : Math.ceilDiv(settings.switches(), 2);
    Cluster cluster =
        owned(
            Cluster.up(
                new LabSpec(directory.resolve("cluster"), source)
                    .switchesPerProcess(perProcess)
                    .coordinatorJvmOptions(List.of("-Xms256m", "-Xmx1500m"))
                    .switchJvmOptions(List.of("-Xmx" + (256 + 2 * perProcess) + "m"))));
    List<NoticeReader> readers =
        cluster.apis().stream().map(api -> owned(new NoticeReader(api, cluster.token()))).toList();
    addRule(cluster, webhook);
    // A switch takes up a change at its next epoch, once it has heard of it.
    long readyEpoch = Epochs.at(System.currentTimeMillis()) + 2;
    if (input != FloodInput.PCAP) {
      schedule(traffic, readyEpoch);
    } else if (readyEpoch > firstEpoch) {
      throw new IOException("the cluster was not ready when the traces' floods began");
    }
    sleepUntil(Epochs.startMs(firstEpoch));
    long beforeMs = coordinatorMs(cluster);
    for (int i = 0; settings.faults() && i < settings.tries(); i++) {
      sleepUntil(Epochs.startMs(firstEpoch + i) + 3_000);
      strike(cluster, i);
    }
    sleepUntil(Epochs.closeMs(firstEpoch + settings.tries()));
    long tookMs =
        settings.faults() ? 0 : (coordinatorMs(cluster) - beforeMs) / (settings.tries() + 1);
    Thread.sleep(Epochs.DEADLINE_MS);
    return new FloodResult(
        waits(webhook),
        readers.stream().map(reader -> reader.notices().size()).toList(),
        falseNotices(readers),
        tookMs);
  }

  private void schedule(FloodTraffic traffic, long epoch) {
    firstEpoch = epoch;
    floods = traffic.schedule(epoch, settings.tries());
  }

  private SwitchTraffic writeTraces(FloodTraffic traffic) throws IOException {
    long setUpMs = (settings.mix() == null ? 60_000 : 120_000) + 30L * settings.switches();
    schedule(traffic, Epochs.at(System.currentTimeMillis() + setUpMs));
    Path traces = Files.createDirectories(directory.resolve("traces"));
    List<PcapWriter> files = new ArrayList<>();
    for (int id = 0; id < settings.switches(); id++) {
      files.add(
          new PcapWriter(
              new BufferedOutputStream(
                  Files.newOutputStream(traces.resolve("switch-" + id + ".pcap")))));
    }
    traffic.sendUntil(
        Epochs.closeMs(firstEpoch + settings.tries() + 1),
        (device, one, packets) -> {
          files.get(device).write(one, 0);
          counts.add(Epochs.at(one.timeMs[0]), one.dstLow[0], packets);
        });
    for (PcapWriter file : files) {
      file.close();
    }
    return new SwitchTraffic.Replayed(traces, 0);
  }

  private SwitchTraffic startLinks(FloodTraffic traffic, Webhook webhook) throws IOException {
    VethLinks links = owned(new VethLinks(counts));
    links.create(settings.switches());
    startFastNetMonIfAsked("capture", VethLinks.CARD.formatted(0), webhook);
    play(traffic, links);
    return new SwitchTraffic.Live("capture://" + VethLinks.CARD, settings.switches());
  }

  private SwitchTraffic startRouters(FloodTraffic traffic, Webhook webhook) throws IOException {
    int port = Datagrams.freePort();
    startFastNetMonIfAsked("sflow", Integer.toString(port), webhook);
    play(traffic, owned(new SflowRouters(settings.switches(), input.samplingRate, port, counts)));
    return new SwitchTraffic.Live("sflow://127.0.0.1:" + port, settings.switches());
  }

  private void startFastNetMonIfAsked(String scheme, String where, Webhook webhook)
      throws IOException {
    if (settings.fastNetMonSeconds() > 0) {
      FastNetMon.notifyAt(webhook.url(), Files.createDirectories(directory));
      Process process =
          FastNetMon.start(
              directory, input.thresholdPps, settings.fastNetMonSeconds(), scheme, where);
      parts.push(process::destroyForcibly);
    }
  }

  private void play(FloodTraffic traffic, FloodTraffic.Sink sink) {
    Thread sender =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    while (true) {
                      long startMs = System.currentTimeMillis();
                      traffic.sendUntil(startMs, sink);
                      Thread.sleep(2);
                      if (System.currentTimeMillis() - startMs > SENDER_STALL_MS) {
                        senderHasStalled = true;
                      }
                    }
                  } catch (InterruptedException | ClosedChannelException ended) {
                    // The trial is over.
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                });
    parts.push(sender::interrupt);
  }

  /** The query does not ask for early notices: its rule must turn them on. */
  private void addRule(Cluster cluster, Webhook webhook) throws IOException, InterruptedException {
    try (HighwaterClient client = HighwaterClient.connect(cluster.apis(), cluster.token())) {
      await(
          "traffic at every switch",
          () ->
              client.devices().stream()
                  .allMatch(device -> device.at("/stats/records").asLong() > 0));
      if (settings.mix() != null) {
        StandardMix mix = new StandardMix(Workload.parse(settings.mix()), StandardMix.QUERIES);
        long admitted =
            client.submitAll(mix.initial().stream().map(StandardMix.Entry::query).toList()).stream()
                .filter(result -> result.status() == 201)
                .count();
        System.out.println("admitted " + admitted + " of the mix's " + StandardMix.QUERIES);
      }
      ObjectNode query = object().put("measure", "packets").put("epsilon", input.epsilon);
      query.putArray("key").add("dst_ip");
      query
          .putObject("threshold")
          .put("absolute", (long) input.thresholdPps * Epochs.LENGTH_MS / 1_000);
      String id = submitOnceNoSampleIsHeldUp(client, QueryJson.parse(query));
      client.call(
          Request.put(
              "/v1/alerts/destinations/trial",
              object().put("kind", "webhook").put("url", webhook.url().toString())));
      client.call(
          Request.post("/v1/alerts/rules", object().put("query", id).put("destination", "trial")));
      await(
          "early notices for the rule",
          () -> client.query(id).json().path("gives_early_notices").asBoolean());
    }
  }

  /**
   * All routers are one thread here. If that stands still across a close, admission rightly refuses
   * the query for as long as it remembers that epoch. Any other loss is the product's, and fails
   * the trial.
   */
  private String submitOnceNoSampleIsHeldUp(HighwaterClient client, Query query)
      throws InterruptedException {
    long untilMs = System.currentTimeMillis() + PATIENCE_MS;
    while (true) {
      try {
        return client.submit(query).id();
      } catch (ProblemException refusal) {
        if (!senderHasStalled
            || !refusal.problem().path("detail").asText().contains("lost or held up")
            || System.currentTimeMillis() > untilMs) {
          throw refusal;
        }
        System.out.println("asking again: " + refusal.getMessage());
        Thread.sleep(Epochs.LENGTH_MS);
      }
    }
  }

  /**
   * A pause of the switches spans a close, so that they then read one epoch's input in the next.
   */
  private static void strike(Cluster cluster, int turn) throws IOException, InterruptedException {
    String coordinator =
        cluster.coordinators().get(turn / 2 % cluster.coordinators().size()).name();
    String target = turn % 2 == 0 ? coordinator : cluster.switchProcesses().getFirst().name();
    if (turn % 4 == 0 || turn % 8 == 3) {
      cluster.restart(target);
    } else {
      cluster.pause(target);
      Thread.sleep(3_000);
      cluster.resume(target);
    }
  }

  private List<FloodResult.Try> waits(Webhook webhook) {
    return floods.stream()
        .map(
            flood ->
                new FloodResult.Try(
                    flood.spread(),
                    flood.startMs() - Epochs.startMs(firstEpoch),
                    webhook.firedMs(flood.victim()) - flood.startMs()))
        .toList();
  }

  private List<String> falseNotices(List<NoticeReader> readers) {
    double passMark = (1 + input.epsilon) * input.thresholdPps * Epochs.LENGTH_MS / 1_000;
    List<String> refuted = new ArrayList<>();
    for (NoticeReader reader : readers) {
      for (JsonNode notice : reader.notices()) {
        long lower = notice.required("lower").asLong();
        long truth = counts.of(notice.required("epoch").asLong(), notice.at("/key/0").asText());
        if ((double) lower <= passMark || lower > truth) {
          refuted.add(notice + " is truly " + truth);
        }
      }
    }
    return refuted;
  }

  private static long coordinatorMs(Cluster cluster) {
    return cluster.coordinators().stream()
        .mapToLong(each -> cluster.cpuTime(each.name()).toMillis())
        .sum();
  }

  private static void await(String what, BooleanSupplier condition)
      throws IOException, InterruptedException {
    long untilMs = System.currentTimeMillis() + PATIENCE_MS;
    while (!condition.getAsBoolean()) {
      if (System.currentTimeMillis() > untilMs) {
        throw new IOException("gave up waiting for " + what);
      }
      Thread.sleep(500);
    }
  }

  private static void sleepUntil(long unixMs) throws InterruptedException {
    Thread.sleep(Math.max(0, unixMs - System.currentTimeMillis()));
  }

  private static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }

  private synchronized <T extends Closeable> T owned(T part) {
    parts.push(part);
    return part;
  }

  /** Stops all that it has started. Any thread may call it. */
  @Override
  public synchronized void close() throws IOException {
    while (!parts.isEmpty()) {
      parts.pop().close();
    }
  }
}
