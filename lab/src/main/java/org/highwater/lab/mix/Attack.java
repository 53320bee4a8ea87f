package org.highwater.lab.mix;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.traffic.Event;
import org.highwater.lab.traffic.EventRecords;
import org.highwater.lab.traffic.Workload;

/** A planted spread attack: the query that should catch it, its key, and its decoys' keys. */
public record Attack(Query query, List<Object> culprit, List<List<Object>> decoys) {
  public static Attack of(Event.Kind form, Workload workload) {
    return switch (form) {
      case SPREAD_EVEN ->
          of(
              prefixes(form, Threshold.absolute(EventRecords.evenThreshold(workload)), 0.1),
              i -> next(EventRecords.EVEN_VICTIM, 2, i));
      case SPREAD_PROPORTIONAL ->
          of(
              prefixes(form, Threshold.shareOfTotal(0.00025), 0.25),
              i -> next(EventRecords.PROPORTIONAL_VICTIM, 2, i));
      case SPREAD_SCAN ->
          of(Examples.superspreadersFor(workload), i -> next(EventRecords.SCANNER, 3, i));
      default -> throw new IllegalArgumentException(form + " is no spread attack");
    };
  }

  private static Attack of(Query query, IntFunction<String> key) {
    return new Attack(
        query,
        List.of(key.apply(0)),
        IntStream.rangeClosed(1, EventRecords.DECOYS)
            .mapToObj(i -> List.<Object>of(key.apply(i)))
            .toList());
  }

  private static Query prefixes(Event.Kind form, Threshold threshold, double epsilon) {
    Query like = Examples.HEAVY_PREFIXES;
    return new Query(
        form.toString(),
        like.key(),
        like.measure(),
        like.filter(),
        threshold,
        epsilon,
        like.delta());
  }

  private static String next(String address, int octet, int steps) {
    String[] octets = address.split("\\.");
    octets[octet] = Integer.toString(Integer.parseInt(octets[octet]) + steps);
    return String.join(".", octets);
  }
}
