package org.highwater.system.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.highwater.client.HighwaterClient;
import org.highwater.client.SavedQuery;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;
import org.highwater.lab.launch.LabSpec;
import org.highwater.lab.launch.SwitchTraffic;

/** A coordinator with enrolled switches, which a test then runs as an operator would. */
public final class LiveLab implements AutoCloseable {
  /** Work that goes on until it is interrupted or its output closes. */
  interface Feeder {
    void run() throws IOException, InterruptedException;
  }

  public final HighwaterClient client;
  public final Cluster cluster;

  private final Path dir;
  private final String coordinator;
  private final List<Process> processes = new ArrayList<>();
  private final List<Thread> feeders = new ArrayList<>();

  public LiveLab(Path dir, int switches) throws IOException {
    this.dir = dir;
    Path traces = Files.createDirectory(dir.resolve("traces"));
    for (int id = 0; id < switches; id++) {
      Files.createFile(traces.resolve("switch-" + id + ".ipfix"));
    }
    LabSpec spec = new LabSpec(dir.resolve("lab"), new SwitchTraffic.Replayed(traces, 0));
    cluster = Cluster.up(spec.coordinators(1).switchesPerProcess(switches));
    client = HighwaterClient.connect(cluster.apis(), cluster.token());
    List<String> command = cluster.switchProcesses().get(0).command();
    coordinator = command.get(command.indexOf("--coordinators") + 1);
    cluster.stop(cluster.switchProcesses().get(0).name());
  }

  static Query query(String json) {
    return QueryJson.parse(json.replace('\'', '"').getBytes(UTF_8));
  }

  public static int freePort() throws IOException {
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  static void sleepUntil(long unixMs) throws InterruptedException {
    Thread.sleep(Math.max(0, unixMs - System.currentTimeMillis()));
  }

  static String credentials(int id) {
    return "certificate: lab/tls/switch-%d.pem, key: lab/tls/switch-%d.key".formatted(id, id);
  }

  public Process startSwitch(int id, String source) throws IOException {
    return startSwitch(
        "switch-" + id,
        "tls: {authority: lab/tls/ca.pem, %s}\nsource: {%s}".formatted(credentials(id), source));
  }

  /** The configuration lacks only the coordinators. */
  Process startSwitch(String name, String configuration) throws IOException {
    Files.writeString(
        dir.resolve(name + ".yaml"), "coordinators: ['" + coordinator + "']\n" + configuration);
    String highwater = Path.of("../highwater").toAbsolutePath().toString();
    return start(name, highwater, "switch", "--config", name + ".yaml");
  }

  public Process start(String name, String... command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve(name + ".log").toFile())
            .start();
    processes.add(process);
    return process;
  }

  /** Starts switch 0 on sFlow at 1 in 1,024, of h Gbit/s from port 1000 + h to 203.0.113.h. */
  public void startSampledSwitch(int... hosts) throws IOException, InterruptedException {
    int port = freePort();
    startSwitch(0, "from: 'sflow://127.0.0.1:" + port + "'");
    feed(() -> Routers.sflow(Routers.from("127.0.0.1", port), hosts));
    sleepUntil(Epochs.closeMs(awaitSwitches()) + 2_500);
  }

  /** Runs a program whose output is another's input. */
  void pipe(Process reader, String name, String... command) throws IOException {
    Process writer =
        new ProcessBuilder(command).redirectError(dir.resolve(name + ".log").toFile()).start();
    processes.add(writer);
    feed(
        () -> {
          byte[] bytes = new byte[1 << 16];
          for (int read; (read = writer.getInputStream().read(bytes)) > 0; ) {
            reader.getOutputStream().write(bytes, 0, read);
            reader.getOutputStream().flush();
          }
        });
  }

  void feed(Feeder feeder) {
    Thread thread =
        new Thread(
            () -> {
              try {
                feeder.run();
              } catch (IOException | InterruptedException e) {
                // The test is over.
              }
            });
    thread.setDaemon(true);
    thread.start();
    feeders.add(thread);
  }

  /** Waits until the epoch has a revision with all these switches, and returns that. */
  Answer await(SavedQuery query, long epoch, DeviceSet contributors) throws InterruptedException {
    while (System.currentTimeMillis() < Epochs.closeMs(epoch) + Epochs.LATE_REPORT_MS + 10_000) {
      for (Answer answer : revisions(query, epoch)) {
        if (answer.contributors().containsAll(contributors)) {
          return answer;
        }
      }
      Thread.sleep(250);
    }
    throw new AssertionError(
        revisions(query, epoch) + " lack " + contributors + ": " + client.devices());
  }

  /** Waits for an epoch that starts after every switch has connected, and returns it. */
  long awaitSwitches() throws InterruptedException {
    Thread.sleep(1_000);
    while (!client.devices().stream().allMatch(device -> device.path("connected").asBoolean())) {
      Thread.sleep(100);
    }
    return Epochs.at(System.currentTimeMillis() + 1_500) + 1;
  }

  /** Every revision so far of this epoch's answer. */
  List<Answer> revisions(SavedQuery query, long epoch) {
    List<Answer> all = new ArrayList<>();
    Optional<Answer> next = client.answer(query.id(), epoch, 0);
    while (next.isPresent()) {
      all.add(next.get());
      next = client.answer(query.id(), epoch, all.size());
    }
    return all;
  }

  /** Every revision so far of every answer. */
  List<Answer> answers(SavedQuery query) {
    List<Answer> all = new ArrayList<>();
    for (long epoch = query.firstEpoch(); epoch < Epochs.at(System.currentTimeMillis()); epoch++) {
      all.addAll(revisions(query, epoch));
    }
    return all;
  }

  static Answer.ListedKey key(Answer answer, String address) {
    return answer.keys().stream()
        .filter(key -> key.key().equals(List.of(address)))
        .findFirst()
        .orElseThrow(() -> new AssertionError(address + " is not in " + answer));
  }

  @Override
  public void close() throws IOException {
    feeders.forEach(Thread::interrupt);
    for (Process process : processes) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }
    client.close();
    cluster.close();
  }
}
