package org.highwater.lab.oracle;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;

/**
 * A query's real traffic in an epoch, in the terms of its envelope: matching bytes, packets or
 * distinct pairs. A pair counts at each switch that it enters at.
 */
public record Demand(long total, long busiestSwitch) {
  public static List<Demand> of(
      Replay traffic, long epoch, DeviceSet devices, List<Query> queries) {
    return of(traffic, ListHistory.NONE, epoch, devices, queries);
  }

  /** The same, for queries that may use prefix lists. */
  public static List<Demand> of(
      Replay traffic, ListHistory history, long epoch, DeviceSet devices, List<Query> queries) {
    if (queries.isEmpty()) {
      return List.of();
    }
    List<long[]> byDevice =
        devices.stream()
            .parallel()
            .mapToObj(id -> at(traffic, history, id, epoch, queries))
            .toList();
    return IntStream.range(0, queries.size())
        .mapToObj(i -> byDevice.stream().mapToLong(amounts -> amounts[i]).summaryStatistics())
        .map(amounts -> new Demand(amounts.getSum(), Math.max(0, amounts.getMax())))
        .toList();
  }

  public boolean isInside(Envelope envelope) {
    return total <= envelope.total() && busiestSwitch <= envelope.busiestSwitch();
  }

  /** Each query's traffic at one switch. */
  public static long[] at(Replay traffic, int device, long epoch, List<Query> queries) {
    return at(traffic, ListHistory.NONE, device, epoch, queries);
  }

  /** The same, for queries that may use prefix lists. */
  public static long[] at(
      Replay traffic, ListHistory history, int device, long epoch, List<Query> queries) {
    Function<String, Labels> lists = Labels.inEpoch(history, epoch);
    List<Meter> meters = queries.stream().map(query -> new Meter(query, lists)).toList();
    Flow flow = new Flow();
    traffic.play(
        device,
        epoch,
        batch -> {
          for (int row = 0; row < batch.size; row++) {
            flow.load(device, batch, row);
            for (Meter meter : meters) {
              meter.take(flow);
            }
          }
        });
    return meters.stream().mapToLong(meter -> meter.sum + meter.pairs.size()).toArray();
  }

  private static final class Meter {
    private final Measure.Kind kind;
    private final Matcher matcher;
    private final Projection pair;
    private final LongOpenHashSet pairs = new LongOpenHashSet();
    private long sum;

    Meter(Query query, Function<String, Labels> lists) {
      List<KeyPart> parts = new ArrayList<>(query.key());
      parts.addAll(query.measure().items());
      kind = query.measure().kind();
      matcher = new Matcher(query, lists);
      pair = new Projection(parts, lists);
    }

    void take(Flow flow) {
      if (matcher.matches(flow)) {
        switch (kind) {
          case BYTES -> sum += flow.bytes;
          case PACKETS -> sum += flow.packets;
          case DISTINCT -> pairs.add(pair.fingerprint(flow));
        }
      }
    }
  }
}
