package org.highwater.lab.live;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;
import org.highwater.traffic.SourceOptions;
import org.highwater.traffic.SourceOptions.Exports;
import org.highwater.traffic.Sources;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives a switch generated traffic through a real socket or pipe, read with the fewest settings. A
 * thread in the switch's process plays the router or the capture.
 *
 * <p>A flawed feed goes wrong once a minute at two switches, in ways that the switch can notice. An
 * answer that includes such a switch must still be true.
 */
public final class LiveFeed {
  /** A router exports a flow this long after its last packet. */
  private static final int INACTIVE_TIMEOUT_MS = 10_000;

  /** No generated record spans more than an epoch. */
  private static final int ACTIVE_TIMEOUT_SECONDS = Epochs.LENGTH_MS / 1000;

  private static final int STEP_MS = 2;

  /** A pipe's writer may be this late on a busy machine, and its switch still be in time. */
  private static final int PIPE_DELAY_MS = 750;

  /** A pipe's writer speaks so often, even without a record. */
  private static final int PIPE_BEAT_MS = 100;

  private static final int FLAW_EVERY_EPOCHS = 12;

  /** Its pipe gets an extra record from 20 s in the future. */
  private static final int EARLY_RECORD_SWITCH = 1;

  /** Its router sends a record with a template that cannot be read, and stalls in between. */
  private static final int UNREADABLE_SET_SWITCH = 2;

  /** Its router can be made to hold back every record of several packets, and state no timeout. */
  private static final int HELD_FLOWS_SWITCH = 4;

  /** Long enough for an epoch to fall due whose records are still in the backlog. */
  private static final int STALL_MS = 13_000;

  private static final int SLOW_START_MS = 200;

  private interface Output {
    Datagrams open() throws IOException;
  }

  private final int id;
  private final RecordSource traffic;
  private final boolean flawed;
  private final boolean holdsFlows;

  private LiveFeed(int id, RecordSource traffic, boolean flawed, boolean heldFlows) {
    holdsFlows = heldFlows && id == HELD_FLOWS_SWITCH;
    this.id = id;
    this.traffic = traffic;
    this.flawed = flawed;
  }

  /** Even switches get a router's IPFIX over UDP, and odd ones a pipe. */
  public static boolean isExported(int id) {
    return id % 2 == 0;
  }

  /** Whether even a flawed feed lets this switch be in every first answer. */
  public static boolean isPromptAndWhole(int id) {
    return !isExported(id) && id != EARLY_RECORD_SWITCH;
  }

  /** Whether even a flawed feed lets this switch be in a revision of every answer. */
  public static boolean isExportedAndWhole(int id, boolean heldFlows) {
    return isExported(id) && id != UNREADABLE_SET_SWITCH && !(heldFlows && id == HELD_FLOWS_SWITCH);
  }

  public static RecordSource open(int id, RecordSource traffic, boolean flawed, boolean heldFlows)
      throws IOException {
    LiveFeed feed = new LiveFeed(id, traffic, flawed, heldFlows);
    return isExported(id) ? feed.exported() : feed.piped();
  }

  private RecordSource exported() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port;
    try (DatagramSocket probe = new DatagramSocket(0, loopback)) {
      port = probe.getLocalPort();
    }
    RecordSource source =
        new Sources(Clock.SYSTEM).open("ipfix://127.0.0.1:" + port, unsampled(null));
    start(INACTIVE_TIMEOUT_MS, () -> Datagrams.over(new DatagramSocket(0, loopback), port));
    return source;
  }

  /** The options for an exporter that samples nothing. */
  public static SourceOptions unsampled(@Nullable Integer exportDelayMs) {
    Exports usual = Exports.DEFAULTS;
    Exports unsampled =
        new Exports(
            List.of(),
            false,
            1,
            0,
            false,
            usual.maxPacketBytes(),
            usual.bufferMegabytes(),
            0,
            false,
            Set.of());
    return new SourceOptions(
        0, List.of(), exportDelayMs, SourceOptions.DEFAULT_QUEUE_RECORDS, unsampled);
  }

  private RecordSource piped() throws IOException {
    Path directory = Files.createTempDirectory("highwater-pipe-");
    Path fifo = directory.resolve("pipe");
    if (new ProcessBuilder("mkfifo", fifo.toString()).start().onExit().join().exitValue() != 0) {
      throw new IOException("cannot make the pipe " + fifo);
    }
    RecordSource source = new Sources(Clock.SYSTEM).open(fifo.toString(), unsampled(PIPE_DELAY_MS));
    start(
        0,
        () -> {
          // This returns once the reader has opened it too, and the name is then of no more use.
          OutputStream pipe = new FileOutputStream(fifo.toFile());
          Files.delete(fifo);
          Files.delete(directory);
          return message -> pipe.write(message.array(), message.arrayOffset(), message.position());
        });
    return source;
  }

  private void start(int delayMs, Output output) {
    Thread thread =
        new Thread(
            () -> {
              try {
                play(delayMs, new IpfixExporter(output.open()));
              } catch (IOException | InterruptedException e) {
                LoggerFactory.getLogger(LiveFeed.class).error("The live feed stopped", e);
              }
            },
            "live-feed");
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * Each of a router's flows starts with its epoch, so that the oracle's records are still the
   * truth. A pipe's have no duration, which makes them trains whose flags are each packet's.
   */
  private void play(int delayMs, IpfixExporter exporter) throws IOException, InterruptedException {
    long untilMs = System.currentTimeMillis() - delayMs;
    traffic.skipTo(untilMs);
    exporter.sendTemplates();
    if (isExported(id) && !holdsFlows) {
      exporter.sendTimeouts(ACTIVE_TIMEOUT_SECONDS, 0);
    }
    RecordBatch batch = new RecordBatch();
    long flawEpoch = flawed ? Epochs.at(untilMs) + FLAW_EVERY_EPOCHS : Long.MAX_VALUE;
    long stallEpoch =
        flawed && id == UNREADABLE_SET_SWITCH ? flawEpoch + FLAW_EVERY_EPOCHS / 2 : Long.MAX_VALUE;
    for (traffic.read(batch); batch.size > 0; traffic.read(batch)) {
      for (int row = 0; row < batch.size; row++) {
        while (batch.timeMs[row] > untilMs) {
          exporter.flush();
          Thread.sleep(STEP_MS);
          long beat = untilMs / PIPE_BEAT_MS;
          untilMs = System.currentTimeMillis() - delayMs;
          if (!isExported(id) && untilMs / PIPE_BEAT_MS != beat && batch.timeMs[row] > untilMs) {
            exporter.sendTemplates();
          }
        }
        long epoch = Epochs.at(batch.timeMs[row]);
        if (epoch >= stallEpoch) {
          stallEpoch = epoch + FLAW_EVERY_EPOCHS;
          stall(exporter);
        }
        if (holdsFlows) {
          if (batch.packets[row] == 1) {
            exporter.add(batch, row, batch.timeMs[row]);
          }
        } else if (epoch >= flawEpoch) {
          flawEpoch = epoch + FLAW_EVERY_EPOCHS;
          addWithFlaw(exporter, batch, row);
        } else {
          exporter.add(batch, row, isExported(id) ? Epochs.startMs(epoch) : batch.timeMs[row]);
        }
      }
    }
  }

  /** The router is held up. It then speaks once before it sends its backlog. */
  private static void stall(IpfixExporter exporter) throws IOException, InterruptedException {
    exporter.flush();
    Thread.sleep(STALL_MS);
    exporter.sendTemplates();
    Thread.sleep(SLOW_START_MS);
  }

  private void addWithFlaw(IpfixExporter exporter, RecordBatch batch, int row) throws IOException {
    if (id == UNREADABLE_SET_SWITCH) {
      exporter.sendFlowByMacAddress();
      return;
    }
    exporter.add(batch, row, batch.timeMs[row]);
    if (id == EARLY_RECORD_SWITCH) {
      batch.timeMs[row] += 20_000;
      exporter.add(batch, row, batch.timeMs[row]);
    }
  }
}
