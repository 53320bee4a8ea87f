package org.highwater.system.traffic;

import static org.highwater.system.traffic.LiveLab.sleepUntil;

import java.io.IOException;
import java.io.OutputStream;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.live.Datagrams;
import org.highwater.lab.live.IpfixExporter;
import org.highwater.lab.live.SflowAgent;

/** Routers with steady traffic to 203.0.113.{host}. Each runs until it is interrupted. */
final class Routers {
  /** The bytes of one epoch at 1 Gbit/s. */
  static final double GIGABIT = 625e6;

  static final int ACTIVE_TIMEOUT_MS = 10_000;

  static final long FLOW_BYTES = 10_000;

  /** So that a run can be repeated. It was not chosen for its draws. */
  static final long SEED = 1;

  private static final int PACKET_BYTES = 1_400;

  private Routers() {}

  static Datagrams from(String address, int port) throws IOException {
    return Datagrams.over(new DatagramSocket(0, InetAddress.getByName(address)), port);
  }

  static RecordBatch flow(int host, long endMs, long bytes) {
    RecordBatch one = new RecordBatch();
    long header = Header.of(false, 53, 4444, 17, 0);
    one.add(endMs, 0, 0xc000_0201L, 0, 0xcb00_7100L | host, header, bytes / 1_000, bytes);
    return one;
  }

  /**
   * A record every 10 ms.
   *
   * @param stamps gives each record's stamp from its true time
   */
  static void pipe(OutputStream pipe, int host, int gigabits, LongUnaryOperator stamps)
      throws IOException, InterruptedException {
    IpfixExporter exporter =
        new IpfixExporter(
            message -> {
              pipe.write(message.array(), message.arrayOffset(), message.position());
              pipe.flush();
            });
    exporter.sendTemplates();
    for (long ms = System.currentTimeMillis() / 10 * 10; ; ms += 10) {
      sleepUntil(ms);
      exporter.add(flow(host, ms, 1_250_000L * gigabits), 0, ms);
      if (stamps.applyAsLong(ms) != ms) {
        exporter.add(flow(99, stamps.applyAsLong(ms), 1_000), 0, stamps.applyAsLong(ms));
      }
      exporter.flush();
    }
  }

  /**
   * One long flow from this time on, exported at each active timeout, among short ones that are
   * exported at once.
   *
   * @param also is run ten times a second
   */
  static void longFlow(
      IpfixExporter exporter, int host, int gigabits, long fromMs, LiveLab.Feeder also)
      throws IOException, InterruptedException {
    longFlow(
        exporter,
        host,
        gigabits,
        fromMs,
        ACTIVE_TIMEOUT_MS,
        () -> {
          stateTimeouts(exporter);
          also.run();
        });
  }

  /** The same with any timeout, which it does not state. */
  static void longFlow(
      IpfixExporter exporter,
      int host,
      int gigabits,
      long fromMs,
      int timeoutMs,
      LiveLab.Feeder also)
      throws IOException, InterruptedException {
    long exportedMs = fromMs;
    for (long ms = System.currentTimeMillis(); ; ms += 100) {
      sleepUntil(ms);
      exporter.sendTemplates();
      exporter.add(flow(99, ms, 1_000), 0, ms);
      if (ms - exportedMs >= timeoutMs) {
        exporter.add(flow(host, ms, 125_000L * gigabits * (ms - exportedMs)), 0, exportedMs);
        exportedMs = ms;
      }
      exporter.flush();
      also.run();
    }
  }

  /** For an exporter that keeps no idle flow. A second is the least that options can state. */
  private static void stateTimeouts(IpfixExporter exporter) throws IOException {
    exporter.sendTimeouts(ACTIVE_TIMEOUT_MS / 1_000, 1);
  }

  /** Flows of 10 s from many sources, each exported as it ends. They start at an even rate. */
  static void manyFlows(IpfixExporter exporter, int flowsAMs)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(SEED);
    RecordBatch flow = flow(0, 0, FLOW_BYTES);
    for (long ms = System.currentTimeMillis(); ; ms++) {
      sleepUntil(ms);
      if (ms % 500 == 0) {
        exporter.sendTemplates();
        stateTimeouts(exporter);
      }
      flow.timeMs[0] = ms;
      for (int each = 0; each < flowsAMs; each++) {
        flow.srcLow[0] = 0x0a00_0000L | random.nextInt(1 << 10);
        flow.dstLow[0] = 0xc633_6400L | random.nextInt(1 << 6);
        exporter.add(flow, 0, ms - ACTIVE_TIMEOUT_MS);
      }
    }
  }

  /**
   * Packets sampled at random, 1 in 1,024. Host h gets h Gbit/s, from port 1000 + h. The draws
   * begin with the present epoch, so each later one has the same samples in every run.
   */
  static void sflow(Datagrams output, int... hosts) throws IOException, InterruptedException {
    sflowAt(1_024, output, hosts);
  }

  /** The same at 1 in so many. */
  static void sflowAt(int rate, Datagrams output, int... hosts)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(SEED);
    SflowAgent agent = new SflowAgent(output, rate);
    RecordBatch[] flows = new RecordBatch[hosts.length];
    double[] dueMs = new double[hosts.length];
    long firstMs = System.currentTimeMillis();
    long startMs = Epochs.startMs(Epochs.at(firstMs));
    for (int at = 0; at < hosts.length; at++) {
      flows[at] = flow(hosts[at], 0, 0);
      flows[at].header[0] = Header.of(false, 1_000 + hosts[at], 4444, 17, 0);
    }
    for (long ms = 0; ; ms += 2) {
      sleepUntil(startMs + ms);
      for (int at = 0; at < hosts.length; at++) {
        double gapMs = (double) rate * PACKET_BYTES / (125_000.0 * hosts[at]);
        for (; dueMs[at] < ms; dueMs[at] += gapMs * random.nextExponential()) {
          if (startMs + ms >= firstMs) {
            agent.add(flows[at], 0, PACKET_BYTES);
          }
        }
      }
    }
  }
}
