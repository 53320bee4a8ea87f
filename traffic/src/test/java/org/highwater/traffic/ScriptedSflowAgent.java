package org.highwater.traffic;

import static org.highwater.traffic.Octets.big;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;

/** An sFlow agent with random samplers, and true numbers, pools, uptimes and port counters. */
final class ScriptedSflowAgent {
  static final int NO_INTERFACE = 0x3FFF_FFFF;

  /** Lower numbers are those of Ethernet ports. */
  private static final int FIRST_BUNDLE = 100;

  private static final class Port {
    long received;
    long jumbos;
    long pool;
    long nextPick;
    int number;
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Integer, Port> ports = new HashMap<>();
  private final int rate;
  private final List<Long> skips = new ArrayList<>();
  private final Queue<Long> luck = new ArrayDeque<>();
  private double trueRate;
  private int sequence;

  /** The samples that wait for a datagram. */
  final List<byte[]> unsent = new ArrayList<>();

  ScriptedSflowAgent(int rate) {
    this.rate = rate;
    trueRate = rate;
  }

  /** Packets come in by a port that counts and samples them, and leave by port 9. */
  void enter(int port, long packets) {
    count(port, packets);
    sample(port, port, 9, packets);
  }

  void count(int port, long packets) {
    port(port).received += packets;
  }

  void countJumbos(int port, long packets) {
    count(port, packets);
    port(port).jumbos += packets;
  }

  /** Packets pass a sampler. */
  void sample(int sampler, int input, int output, long packets) {
    Port port = port(sampler);
    for (port.pool += packets; port.nextPick <= port.pool; port.nextPick += skip()) {
      Octets head = big().ints(4, ++port.number, sampler, rate, port.nextPick, 0, input, output, 1);
      unsent.add(Sflow.tagged(1, head.add(Sflow.RAW_TCP_V4)));
    }
  }

  /** From now on the samplers pick one packet in so many, whatever rate the samples state. */
  void pickOneIn(double packets) {
    trueRate = packets;
  }

  /** Draws again the gaps that another agent drew, as any sampler at a rate above 1 may. */
  void drawAs(ScriptedSflowAgent other) {
    luck.addAll(other.skips);
  }

  /** The log of how much likelier the gaps drawn so far are at one rate than at the stated one. */
  double logLikelihoodRatio(double otherRate) {
    return skips.stream()
        .mapToDouble(
            skip ->
                Math.log(rate / otherRate)
                    + (skip - 1) * (Math.log1p(-1 / otherRate) - Math.log1p(-1.0 / rate)))
        .sum();
  }

  /** The port's counters as they are now. */
  byte[] counters(int port) {
    long packets = port(port).received;
    Octets generic =
        big()
            .ints(4, port, port < FIRST_BUNDLE ? 6 : 161, 0, 0, 1, 3)
            .ints(8, 64 * packets + 9_000 * port(port).jumbos)
            .ints(4, packets)
            .add(new byte[52]);
    return Sflow.tagged(2, big().ints(4, 0, port, 1).add(Sflow.tagged(1, generic)));
  }

  void poll(int... polled) {
    for (int port : polled) {
      unsent.add(counters(port));
    }
  }

  /** Puts all that waits into datagrams. */
  List<byte[]> flush(long uptimeMs) {
    List<byte[]> datagrams = new ArrayList<>();
    for (int from = 0; from < unsent.size(); from += 7) {
      byte[][] samples =
          unsent.subList(from, Math.min(unsent.size(), from + 7)).toArray(byte[][]::new);
      datagrams.add(
          ByteBuffer.wrap(Sflow.datagram(++sequence, samples)).putInt(20, (int) uptimeMs).array());
    }
    unsent.clear();
    return datagrams;
  }

  private long skip() {
    skips.add(
        luck.isEmpty()
            ? 1 + (long) (random.nextExponential() / -Math.log1p(-1 / trueRate))
            : luck.remove());
    return skips.getLast();
  }

  private Port port(int index) {
    return ports.computeIfAbsent(
        index,
        unused -> {
          Port port = new Port();
          port.nextPick = skip();
          return port;
        });
  }
}
