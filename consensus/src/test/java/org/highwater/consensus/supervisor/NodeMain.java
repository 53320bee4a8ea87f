package org.highwater.consensus.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.lang.reflect.Field;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.highwater.consensus.LogSettings;
import org.highwater.consensus.recovery.MachineGeneration;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.Clock;
import org.highwater.wire.tls.Credentials;

/** The log in a process of its own. Takes one request a line, and ends with its input. */
final class NodeMain {
  private final RecordingState state = new RecordingState();
  private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
  private final RatisLog log;
  private volatile boolean muted;

  private NodeMain(String[] args) throws IOException {
    Credentials credentials = new Credentials(Path.of(args[3]), Path.of(args[4]), Path.of(args[5]));
    LogSettings settings =
        new LogSettings(
            args[0],
            Path.of(args[1]),
            Optional.ofNullable(System.getenv("LOG_LISTEN")),
            members(args[2]),
            credentials,
            this::refuses);
    MachineGeneration machine = new MachineGeneration(Path.of(args[1] + ".vmclock"));
    log =
        RatisLog.start(
            settings,
            state,
            metrics,
            clockOf(settings.dataDir()),
            machine,
            /* hasSwitches= */ false);
  }

  /** The system's clock, less the time that a test has had this machine lose. */
  private static Clock clockOf(Path disk) throws IOException {
    ByteBuffer lostMs = lostMs(disk);
    return new Clock() {
      @Override
      public long unixMs() {
        return Clock.SYSTEM.unixMs();
      }

      @Override
      public long monotonicMs() {
        return monotonicNanos() / 1_000_000;
      }

      @Override
      public long monotonicNanos() {
        return Clock.SYSTEM.monotonicNanos() - lostMs.getLong(0) * 1_000_000;
      }
    };
  }

  /** Shared memory, so that a test can change it while the process is frozen. */
  static ByteBuffer lostMs(Path disk) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(disk + ".lost-ms", "rw")) {
      return file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
    }
  }

  /** While muted, each request to the leader ends its connection. All other traffic goes on. */
  private boolean refuses(BigInteger serial) {
    return muted && Thread.currentThread().getName().startsWith("log-requests");
  }

  public static void main(String[] args) throws IOException {
    NodeMain node = new NodeMain(args);
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = in.readLine()) != null; ) {
      String[] words = line.split(" ");
      node.serve(words)
          .whenComplete(
              (reply, failure) ->
                  System.out.println(
                      words[0] + (failure == null ? " ok " + reply : " no " + failure)));
    }
    node.log.close();
  }

  private CompletableFuture<String> serve(String[] words) throws IOException {
    return switch (words[1]) {
      case "append" -> {
        byte[] note = (words[2] + " ").getBytes(UTF_8);
        byte[] command = Arrays.copyOf(note, note.length + Integer.parseInt(words[3]));
        yield log.append(command, millis(words[4])).thenApply(place -> new String(place, UTF_8));
      }
      case "count" -> log.catchUp(millis(words[2])).thenApply(done -> "" + state.size());
      case "read" ->
          log.catchUp(millis(words[2])).thenApply(done -> String.join(",", state.notes()));
      default -> CompletableFuture.completedFuture(answer(words));
    };
  }

  private String answer(String[] words) throws IOException {
    switch (words[1]) {
      case "members" -> log.reconcile(members(words[2]));
      case "jam" -> state.jam(Boolean.parseBoolean(words[2]));
      case "hold-supervisor" -> state.holdsSupervisor = Boolean.parseBoolean(words[2]);
      case "drift" -> state.drift();
      case "spoil" -> state.spoil();
      case "mute" -> muted = Boolean.parseBoolean(words[2]);
      case "lose-races" -> loseRacesInTransfers();
      case "yield" -> log.yieldLead();
      case "patience" -> log.setPatience(Integer.parseInt(words[2]));
      case "backup" -> state.saveTo(Path.of(words[2]));
      case "leader" -> {
        return log.leader().orElse("");
      }
      case "cluster" -> {
        return log.cluster().orElse("");
      }
      case "term" -> {
        return "" + metrics.get("highwater.log.term").gauge().value();
      }
      case "voters" -> {
        return String.join(",", new TreeSet<>(log.voters()));
      }
      default -> {
        return log.waitingFor().orElse("");
      }
    }
    return "";
  }

  /** As on starved cores, a request to lead is answered before Ratis takes its next step. */
  private void loseRacesInTransfers() throws IOException {
    try {
      Object part = log;
      for (String name : List.of("supervisor", "node", "server", "built")) {
        part = field(part, name).get(part);
      }
      Object division = ((CompletableFuture<?>) part).join();
      field(division, "serverExecutor").set(division, MoreExecutors.newDirectExecutorService());
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
  }

  static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static Duration millis(String number) {
    return Duration.ofMillis(Long.parseLong(number));
  }

  /** As in {@code a=8401=true,b=8402=false}. */
  static List<Member> members(String text) {
    return Arrays.stream(text.split(","))
        .map(member -> member.split("="))
        .map(m -> new Member(m[0], "localhost:" + m[1], "", "", "", Boolean.parseBoolean(m[2])))
        .toList();
  }
}
