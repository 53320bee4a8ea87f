package org.highwater.lab.simulation.cluster;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.answer.Answer;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Prefix;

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
      "'key':['dst_ip'],'measure':{'distinct':['src_ip']},'threshold':{'absolute':25},'epsilon':0.1"),
  FLOODED(
      "'key':['dst_ip'],'measure':'bytes','threshold':{'absolute':"
          + Floods.THRESHOLD
          + "},'epsilon':0.1,'early':true"),
  SOURCES_OVER_A_WINDOW(
      "'key':['src_ip'],'measure':'bytes','threshold':{'share':0.05},'epsilon':0.1,"
          + "'window_seconds':30"),
  PAIRS_OVER_A_WINDOW(
      "'key':['src_ip'],'measure':{'distinct':['dst_ip']},'threshold':{'absolute':25},"
          + "'epsilon':0.25,'window_seconds':15"),
  THREE_SOURCES(
      "'key':['src_ip'],'measure':'bytes','threshold':{'share':0.02},'epsilon':0.1,'limit':3"),
  SOURCES_BY_LABEL(
      "'key':['src_ip'],'measure':'bytes','epsilon':0.2,"
          + "'threshold':{'absolute':30000,'by_label':'src_ip@sources.limit'}"),
  LABELS("'key':['src_ip@sources'],'measure':'bytes','threshold':{'share':0.1},'epsilon':0.1"),
  TOTAL("'key':[],'measure':'bytes','threshold':{'absolute':1000},'epsilon':0.25"),
  TOTAL_OVER_A_WINDOW(
      "'key':[],'measure':'bytes','threshold':{'share':0.005,'of':'matched'},'epsilon':0.25,"
          + "'window_seconds':15"),
  RANKS_OVER_A_WINDOW(
      "'key':['src_ip'],'measure':'bytes','threshold':{'share':0.01},'epsilon':0.25,'limit':10,"
          + "'window_seconds':15"),

  // The lab's oracle counts these, since their keys nest.
  RANGE("'key':['dst_ip/4..32'],'measure':'bytes','threshold':{'share':0.05},'epsilon':0.2"),
  ABSOLUTE_RANGE(
      "'key':['src_ip/24..32'],'measure':'bytes','threshold':{'absolute':60000},'epsilon':0.25"),
  RANGE_OVER_A_WINDOW(
      "'key':['dst_ip/4..32'],'measure':'bytes','threshold':{'share':0.08},'epsilon':0.25,"
          + "'window_seconds':15");

  static final String LIST = "sources";
  private static final int LISTED_SOURCES = 8;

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
    if (this == FLOODED) {
      return 30.0 * Floods.THRESHOLD;
    }
    int perRecord =
        switch (this) {
          case PAIRS, VICTIMS, PAIRS_OVER_A_WINDOW -> 1;
          case UDP_PORTS -> 15;
          default -> 12_000;
        };
    return 2.0 * perRecord * records;
  }

  public Truth count(List<Traffic.Flow> flows) {
    return count(flows, Map.of());
  }

  /**
   * @param labels by source, its label in the epoch's version of the list
   */
  public Truth count(List<Traffic.Flow> flows, Map<Long, String> labels) {
    Long2LongOpenHashMap values = new Long2LongOpenHashMap();
    long total = 0;
    if (this == PAIRS || this == VICTIMS || this == PAIRS_OVER_A_WINDOW) {
      long[] pairs =
          flows.stream()
              .mapToLong(
                  f ->
                      this != VICTIMS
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
      if (this == TOTAL || this == TOTAL_OVER_A_WINDOW) {
        values.addTo(0, flow.bytes());
        total += flow.bytes();
      } else if (this == LABELS) {
        String label = labels.get(flow.source());
        if (label != null) {
          values.addTo(Long.parseLong(label), flow.bytes());
        }
        total += flow.bytes();
      } else if (!byPort || flow.udp() == (this == UDP_PORTS)) {
        long amount = this == UDP_PORTS ? flow.packets() : flow.bytes();
        values.addTo(
            byPort ? flow.port() : this == FLOODED ? flow.destination() : flow.source(), amount);
        total += amount;
      }
    }
    return new Truth(values, total);
  }

  /** A listed key in the form that {@link #count} uses. */
  public static long keyOf(Answer.ListedKey listed) {
    return keyOf(listed.key());
  }

  public static long keyOf(List<Object> parts) {
    if (parts.isEmpty()) {
      return 0;
    }
    long key = 0;
    for (String part : parts.get(0).toString().split("\\.", -1)) {
      key = key << 8 | Long.parseLong(part);
    }
    return key;
  }

  /** The first sources, each with a label and a limit of its own. */
  static PrefixList list() {
    Map<Prefix, String> entries = new HashMap<>();
    Map<String, ColumnValue> limits = new HashMap<>();
    for (int rank = 0; rank < LISTED_SOURCES; rank++) {
      long source = Traffic.FIRST_SOURCE + rank;
      entries.put(new Prefix(false, 0, source, 32), "source-" + rank);
      limits.put(
          "source-" + rank,
          new ColumnValue(SOURCES_BY_LABEL.thresholdOf(source, 0), ColumnValue.Unit.AMOUNT));
    }
    return PrefixList.of(entries, Map.of("limit", limits));
  }

  /** A key's own threshold, given the one that its answer states. */
  public double thresholdOf(long key, double stated) {
    long rank = key - Traffic.FIRST_SOURCE;
    return this == SOURCES_BY_LABEL && rank < LISTED_SOURCES ? 640_000 >> rank : stated;
  }
}
