package org.highwater.lab.mix;

import java.util.List;
import java.util.function.Consumer;
import org.highwater.core.query.Query;
import org.highwater.lab.traffic.Workload;

/** The standard mix as it stands in a study. Each arrival replaces the query in its seat. */
public final class MixSeats {
  private final Consumer<Query> cancel;
  private final StandardMix mix;
  private final Query[] seats;
  private long arrivals;

  public MixSeats(Workload workload, int queries, Consumer<Query> cancel) {
    this.cancel = cancel;
    mix = new StandardMix(workload, queries);
    seats = new Query[queries];
  }

  public List<StandardMix.Entry> initial() {
    return mix.initial();
  }

  public boolean canChurn() {
    return mix.canChurn();
  }

  public StandardMix.Entry nextArrival() {
    return mix.arrival(arrivals++);
  }

  /** Cancels the query that had the entry's seat, and returns the new one for submitting. */
  public Query take(StandardMix.Entry entry) {
    if (seats[entry.seat()] != null) {
      cancel.accept(seats[entry.seat()]);
    }
    seats[entry.seat()] = entry.query();
    return entry.query();
  }

  /** Returns the last query of each seat, admitted or not. Every seat must have been taken. */
  public List<Query> queries() {
    return List.of(seats);
  }
}
