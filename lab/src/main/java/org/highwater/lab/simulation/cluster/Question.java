package org.highwater.lab.simulation.cluster;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.answer.Answer;

/**
 * The queries that the operator asks, each with its meaning written out again for the exact count.
 * That shares no filtering or counting code with the system.
 */
public enum Question {
  SOURCES("'key':['src_ip'],'measure':'bytes','threshold':{'share':0.05},'epsilon':0.1"),
  /** Shares its measurement with {@link #SOURCES}. */
  TOP_SOURCES("'key':['src_ip'],'measure':'bytes','threshold':{'share':0.2},'epsilon':0.05"),
  UDP_PORTS(
      "'key':['dst_port'],'measure':'packets','filter':{'proto':[17]},"
          + "'threshold':{'share':0.1,'of':'matched'},'epsilon':0.1"),
  TCP_PORTS(
      "'key':['dst_port'],'measure':'bytes','filter':{'proto':[6]},"
          + "'threshold':{'share':0.08,'of':'matched'},'epsilon':0.2"),
  /** So low a threshold needs every pair. */
  PAIRS(
      "'key':['src_ip'],'measure':{'distinct':['dst_ip']},'threshold':{'absolute':10},"
          + "'epsilon':0.25");

  /** Exact values over some switches in one epoch, and the sum that a share is taken of. */
  public record Truth(Map<Long, Long> values, long total) {}

  private final String fields;

  Question(String fields) {
    this.fields = fields;
  }

  /** Its delta is so small that millions of answers hold no chance error. */
  String json() {
    return ("{" + fields + ",'delta':1e-12}").replace('\'', '"');
  }

  /** Twice the most that the traffic can hold. */
  double envelope(Traffic traffic) {
    int perRecord =
        switch (this) {
          case PAIRS -> 1;
          case UDP_PORTS -> 15;
          default -> 12_000;
        };
    return 2.0 * perRecord * traffic.mostRecords();
  }

  public Truth count(List<Traffic.Flow> flows) {
    Map<Long, Long> values = new HashMap<>();
    long total = 0;
    if (this == PAIRS) {
      long[] pairs = flows.stream().mapToLong(f -> f.source() << 32 | f.destination()).toArray();
      Arrays.sort(pairs);
      for (int i = 0; i < pairs.length; i++) {
        values.merge(pairs[i] >>> 32, i > 0 && pairs[i] == pairs[i - 1] ? 0L : 1L, Long::sum);
      }
      return new Truth(values, 0);
    }
    boolean byPort = this == UDP_PORTS || this == TCP_PORTS;
    for (Traffic.Flow flow : flows) {
      if (!byPort || flow.udp() == (this == UDP_PORTS)) {
        long amount = this == UDP_PORTS ? flow.packets() : flow.bytes();
        values.merge(byPort ? flow.port() : flow.source(), amount, Long::sum);
        total += amount;
      }
    }
    return new Truth(values, total);
  }

  /** A listed key in the form that {@link #count} uses. */
  public static long keyOf(Answer.ListedKey listed) {
    long key = 0;
    for (String part : listed.key().get(0).toString().split("\\.", -1)) {
      key = key << 8 | Long.parseLong(part);
    }
    return key;
  }
}
