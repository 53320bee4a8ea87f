package org.highwater.system.security;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.list.PrefixList;

/**
 * Makes queries and prefix lists that are well formed, with numbers and sizes at the ends of their
 * ranges. Each choice is ordinary about half of the time, so that many are admitted and run.
 */
final class ExtremeRequests {
  private static final double ALMOST_ONE = Math.nextDown(1.0);
  private static final List<Double> FRACTIONS =
      List.of(Double.MIN_VALUE, 1e-300, 1e-160, 1e-17, 1e-9, 1e-4, 0.999, ALMOST_ONE);
  private static final List<Double> AMOUNTS =
      List.of(
          Double.MIN_VALUE,
          1e-9,
          0.5,
          1.0,
          2.0,
          30.0,
          0x1p31,
          0x1p41,
          0x1p53,
          0x1p61,
          0x1p63,
          1e160,
          Double.MAX_VALUE);
  private static final List<String> LISTS = List.of("a", "b", "c", "x".repeat(64));

  private final Random random;

  ExtremeRequests(Random random) {
    this.random = random;
  }

  ObjectNode query() {
    ObjectNode query = JsonNodeFactory.instance.objectNode();
    query.put("name", pick(List.of("", "plain", "'\"\\<😀>".repeat(33), "😀".repeat(200))));
    keyParts(query.putArray("key"));
    ObjectNode threshold = query.putObject("threshold");
    if (oneIn(3)) {
      keyParts(query.putObject("measure").putArray("distinct"));
      threshold.put("absolute", amount(6));
    } else {
      query.put("measure", pick(List.of("bytes", "packets")));
      if (oneIn(2)) {
        threshold.put("absolute", amount(9));
      } else {
        threshold.put("share", fraction()).put("of", pick(List.of("total", "matched")));
      }
    }
    query.put("epsilon", fraction()).put("delta", fraction());
    filter(query.putObject("filter"));
    return query;
  }

  String listName() {
    return pick(LISTS);
  }

  ObjectNode list() {
    ObjectNode list = JsonNodeFactory.instance.objectNode();
    ObjectNode entries = list.putObject("entries");
    int size = oneIn(8) ? PrefixList.MAX_PREFIXES : pick(List.of(0, 1, 10, 300, 5_000));
    int labels = pick(List.of(1, 50, size + 1));
    boolean longLabels = oneIn(3);
    for (int length = size > 1 && oneIn(2) ? Math.min(128, size / 4) : -1; length >= 0; length--) {
      entries
          .put("0.0.0.0/" + Math.min(length, 16), "all")
          .put("2001:db8::/" + Math.min(length, 126), "all");
    }
    int spare = pick(List.of(0, 3, 7));
    for (int i = 1; entries.size() < size; i++) {
      String label = "l" + i % labels;
      entries.put(
          oneIn(4)
              ? v6(i << spare) + "/127"
              : v4(FloodedTraffic.V4_BASE + (i << spare)) + "/" + (32 - spare),
          longLabels ? label + "😀".repeat(30) : label);
    }
    return list;
  }

  private void keyParts(ArrayNode into) {
    List<String> parts =
        new ArrayList<>(List.of("src_port", "dst_port", "proto", "device", "in_if"));
    for (String address : List.of("src_ip", "dst_ip")) {
      parts.add(address + pick(List.of("", "", "/24", "/0", "/1/1", "/31/127", "/0/128", "/32/0")));
      if (oneIn(2)) {
        parts.add(address + "@" + listName());
      }
    }
    Collections.shuffle(parts, random);
    parts.subList(0, oneIn(4) ? parts.size() : random.nextInt(1, 4)).forEach(into::add);
  }

  private void filter(ObjectNode filter) {
    int rarity = pick(List.of(2, 8, 8, 1_000));
    for (String address : List.of("src_ip", "dst_ip")) {
      if (oneIn(4 * rarity)) {
        filter.putArray(address).add("@" + listName());
      } else {
        values(filter, address, rarity, values -> values.add(prefix()));
      }
      values(
          filter,
          address + "@" + listName(),
          3 * rarity,
          values -> values.add("l" + values.size()));
    }
    ranges(filter, "src_port", rarity, 65_535);
    ranges(filter, "dst_port", rarity, 65_535);
    ranges(filter, "proto", rarity, 255);
    ranges(filter, "device", rarity, DeviceSet.ID_LIMIT - 1);
    ranges(filter, "in_if", rarity, 0xffff_ffffL);
    if (oneIn(rarity)) {
      List<Integer> flags = List.of(0, 2, 18, 255, 65_535);
      filter.putObject("tcp_flags").put("mask", pick(flags)).put("value", pick(flags));
    }
  }

  private void ranges(ObjectNode filter, String field, int rarity, long max) {
    values(
        filter,
        field,
        rarity,
        values -> {
          long low = values.size() < 4 ? pick(List.of(0L, 1L, 6L, max)) : random.nextLong(max + 1);
          long width = values.size() < 2 ? pick(List.of(0L, max / 2, max - 1)) : 0;
          values.addArray().add(low).add(Math.min(max, low + width));
        });
  }

  private void values(ObjectNode filter, String field, int rarity, Consumer<ArrayNode> addOne) {
    if (oneIn(rarity)) {
      ArrayNode values = filter.putArray(field);
      for (int n = pick(List.of(1, 1, 2, 5, 60, 500, 2_000, 4_096)); n > 0; n--) {
        addOne.accept(values);
      }
    }
  }

  private String prefix() {
    if (oneIn(2_000)) {
      return pick(List.of("0.0.0.0/0", "::/0", "255.255.255.255", "ffff::/16", "::ffff:0:0/96"));
    }
    int host = random.nextInt(1 << 20);
    return oneIn(2)
        ? v4(FloodedTraffic.V4_BASE + host) + pick(List.of("", "", "/31", "/24"))
        : v6(host) + pick(List.of("", "", "/127", "/116"));
  }

  private static String v4(long address) {
    return (address >> 24)
        + "."
        + (address >> 16 & 255)
        + "."
        + (address >> 8 & 255)
        + "."
        + (address & 255);
  }

  private static String v6(int host) {
    return "2001:db8::%x:%x".formatted(host >> 15, (host & 0x7fff) << 1);
  }

  private double amount(int ordinaryDigits) {
    return oneIn(2) ? pick(AMOUNTS) : Math.pow(10, random.nextDouble(ordinaryDigits));
  }

  private double fraction() {
    return oneIn(3) ? pick(FRACTIONS) : Math.pow(10, random.nextDouble(-2, 0));
  }

  private boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
