package org.highwater.lab.simulation.cluster;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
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
          + "'epsilon':0.25"),

  /** It needs every pair too, but few keys come near its threshold, so a merge sends little. */
  VICTIMS(
      "'key':['dst_ip'],'measure':{'distinct':['src_ip']},'threshold':{'absolute':25},'epsilon':0.1");

  /** Exact values over some switches in one epoch, and the sum that a share is taken of. */
  public record Truth(Long2LongMap values, long total) {}

  private final String fields;

  Question(String fields) {
    this.fields = fields;
  }

  /** Its delta is so small that millions of answers hold no chance error. */
  String json() {
    return ("{" + fields + ",'delta':1e-12}").replace('\'', '"');
  }

  /** Twice the most that so many records can hold. */
  double envelope(int records) {
    int perRecord =
        switch (this) {
          case PAIRS, VICTIMS -> 1;
          case UDP_PORTS -> 15;
          default -> 12_000;
        };
    return 2.0 * perRecord * records;
  }

  public Truth count(List<Traffic.Flow> flows) {
    Long2LongOpenHashMap values = new Long2LongOpenHashMap();
    long total = 0;
    if (this == PAIRS || this == VICTIMS) {
      long[] pairs =
          flows.stream()
              .mapToLong(
                  f ->
                      this == PAIRS
                          ? f.source() << 32 | f.destination()
                          : f.destination() << 32 | f.source())
              .toArray();
      Arrays.sort(pairs);
      for (int i = 0; i < pairs.length; i++) {
        values.addTo(pairs[i] >>> 32, i > 0 && pairs[i] == pairs[i - 1] ? 0 : 1);
      }
      return new Truth(values, 0);
    }
    boolean byPort = this == UDP_PORTS || this == TCP_PORTS;
    for (Traffic.Flow flow : flows) {
      if (!byPort || flow.udp() == (this == UDP_PORTS)) {
        long amount = this == UDP_PORTS ? flow.packets() : flow.bytes();
        values.addTo(byPort ? flow.port() : flow.source(), amount);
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
