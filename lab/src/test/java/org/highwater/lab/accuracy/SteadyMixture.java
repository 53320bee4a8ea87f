package org.highwater.lab.accuracy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.highwater.core.flow.Header;
import org.highwater.lab.accuracy.Pipeline.Row;

/**
 * A random mixture of unlike kinds of traffic, each with a customer, a size and switches of its
 * own, and random queries about it. Every epoch is drawn afresh from the same mixture.
 */
final class SteadyMixture {
  private static final int SYN = 2;
  private static final int ACK = 16;

  /** The customer with the number n has 10.n.0.0/16, and the same bits in 2001:db8::/32. */
  private record Part(int records, List<Integer> switches, Function<Random, Row> draw) {}

  final int switches;
  private final long seed;
  private final Random random;
  private final List<Part> parts = new ArrayList<>();

  SteadyMixture(long seed) {
    this.seed = seed;
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    switches = pick(1, 1, 2, 4, 12, 40);
    for (int count = random.nextInt(2, 7); parts.size() < count; ) {
      List<Integer> where = new ArrayList<>(IntStream.range(0, switches).boxed().toList());
      Collections.shuffle(where, random);
      parts.add(
          new Part(
              (int) between(2_000, 200_000),
              where.subList(0, pick(1, switches, random.nextInt(switches) + 1)),
              kindFor(parts.size())));
    }
  }

  private Function<Random, Row> kindFor(int customer) {
    boolean v6 = random.nextInt(5) == 0;
    long own = 0x0a000000L + (customer << 16);
    long far = random.nextLong(16, 200) << 24;
    int hosts = (int) between(4, 20_000);
    int victims = (int) between(1, 200);
    Function<Random, Row> inV4 =
        switch (random.nextInt(7)) {
          case 0 -> // Visitors, with one connection each.
              r -> row(anyone(r), own + r.nextInt(1 << 16), tcp(r, 443, ACK), 1, 600);
          case 1 -> // Hosts with many connections to one server each.
              r -> {
                int host = r.nextInt(hosts);
                long header = tcp(r, 443, r.nextInt(4) == 0 ? SYN : ACK);
                return row(far + 37L * host, own + host % victims, header, 1, 1_000);
              };
          case 2 -> // A scan of ports.
              r -> row(far, own + r.nextInt(victims), tcp(r, r.nextInt(1, 1 << 16), SYN), 1, 40);
          case 3 -> // A scan of addresses.
              r -> row(far + r.nextInt(victims), own + r.nextInt(1 << 16), tcp(r, 22, SYN), 1, 40);
          case 4 -> // Reflection.
              r -> {
                long header = Header.of(false, 53, r.nextInt(1_024, 1 << 16), Header.UDP, 0);
                return row(
                    far + 251L * r.nextInt(hosts), own + skewed(r, victims), header, 1, 1_400);
              };
          case 5 -> // Long transfers, of many records each.
              r -> {
                int flow = skewed(r, hosts);
                long header = Header.of(false, 1_024 + flow, 80, Header.TCP, ACK);
                return row(far + flow, own + flow % 256, header, 40, 1_500);
              };
          default -> // Skewed hosts, and flows whose sizes have a heavy tail.
              r -> {
                long packets = (long) Math.min(2_000, Math.pow(1 - r.nextDouble(), -0.8));
                long header = tcp(r, skewed(r, 1_000), ACK);
                return row(
                    far + skewed(r, 1 << 22), own + skewed(r, 1 << 16), header, packets, 900);
              };
        };
    return v6 ? inV4.andThen(SteadyMixture::inV6) : inV4;
  }

  private static Row row(long src, long dst, long header, long packets, int packetBytes) {
    return new Row(0, src, 0, dst, header, packets, packets * packetBytes);
  }

  private static Row inV6(Row row) {
    return new Row(
        row.srcLow() << 32,
        row.srcLow(),
        0x20010db8L << 32 | (row.dstLow() & 0xff_ffff) << 8,
        row.dstLow(),
        row.header() | Header.V6,
        row.packets(),
        row.bytes());
  }

  private static long tcp(Random r, int dstPort, int flags) {
    return Header.of(false, r.nextInt(1_024, 1 << 16), dstPort, Header.TCP, flags);
  }

  private static long anyone(Random r) {
    return r.nextLong(16L << 24, 224L << 24);
  }

  /** Below the limit, and uniform in its logarithm. */
  private static int skewed(Random r, int limit) {
    return (int) Math.pow(limit + 1, r.nextDouble()) - 1;
  }

  /** By switch, with so many times the usual records. */
  List<List<Row>> recordsOf(long epoch, double load) {
    Random r = new Random((seed * 1_000 + epoch) * 0x9e3779b97f4a7c15L);
    List<List<Row>> records = new ArrayList<>();
    IntStream.range(0, switches).forEach(_ -> records.add(new ArrayList<>()));
    for (Part part : parts) {
      for (int i = 0; i < load * part.records; i++) {
        records.get(part.switches.get(r.nextInt(part.switches.size()))).add(part.draw.apply(r));
      }
    }
    records.forEach(rows -> Collections.shuffle(rows, r));
    return records;
  }

  /** The text of a query, in which {@code %s} stands for a threshold. */
  String nextQuery() {
    List<String> fields = new ArrayList<>(List.of("src_ip", "dst_ip", "dst_port", "src_port"));
    Collections.swap(fields, 0, pick(0, 0, 1, 1, 2));
    Collections.swap(fields, 1, pick(1, 1, 1, 2, 3));
    String key = withLength(fields.get(0));
    String other = withLength(fields.get(1));
    String measure = pick("SUM(bytes)", "SUM(packets)", "", "");
    int percent = measure.isEmpty() ? pick(20, 25, 40) : pick(5, 10, 25);
    return "SELECT %s%s HAVING %s > %%s WITHIN %d%%%%"
        .formatted(
            measure.isEmpty() || random.nextInt(4) > 0 ? key : key + ", " + other,
            filter(),
            measure.isEmpty() ? "COUNT(DISTINCT " + other + ")" : measure,
            percent);
  }

  private String withLength(String field) {
    return field.endsWith("_ip") ? field + pick("", "", "/24", "/" + random.nextInt(8, 25)) : field;
  }

  private String filter() {
    int customer = random.nextInt(parts.size());
    String ofCustomer =
        "dst_ip IN (10.%d.0.0/16, 2001:db8:%x00::/40)".formatted(customer, customer);
    String ofService =
        pick(
            "proto = tcp",
            "src_port = 53",
            "dst_port = 443",
            "tcp_flags HAS (syn)",
            "dst_port < 99");
    return pick(
        "",
        " WHERE " + ofCustomer,
        " WHERE " + ofCustomer,
        " WHERE " + ofService,
        " WHERE " + ofService + " AND " + ofCustomer,
        " WHERE device = " + random.nextInt(switches));
  }

  /** For a query that matches so much traffic. */
  String nextThreshold(boolean isDistinct, long traffic) {
    double share = between(0.002, 0.2);
    String absolute = Long.toString(Math.max(isDistinct ? 50 : 1_000, (long) (share * traffic)));
    String percent = Math.ceil(1_000 * share) / 10 + "%";
    return isDistinct ? absolute : pick(absolute, percent, percent + " OF matched");
  }

  /** Uniform in its logarithm. */
  private double between(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
