package org.highwater.lab.mix;

import java.util.List;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.traffic.Workload;

/** The two queries that every mix has. */
public final class Examples {
  /** The /24s above 1% of bytes. */
  public static final Query HEAVY_PREFIXES =
      new Query(
          "heavy-prefixes",
          List.of(KeyPart.prefix(Field.DST_IP, 24, 48)),
          Measure.BYTES,
          Filter.ALL,
          Threshold.shareOfTotal(0.01),
          0.1,
          Query.DEFAULT_DELTA);

  /** The sources with over 2,000 destinations. */
  public static final Query SUPERSPREADERS =
      new Query(
          "superspreaders",
          List.of(KeyPart.whole(Field.SRC_IP)),
          Measure.distinct(List.of(KeyPart.whole(Field.DST_IP))),
          Filter.ALL,
          Threshold.absolute(2_000),
          0.25,
          Query.DEFAULT_DELTA);

  private Examples() {}

  /** At its usual epsilon it does not fit a large fleet with full links, even alone. */
  public static Query superspreadersFor(Workload workload) {
    return workload.profile().hasFullLinks() ? SUPERSPREADERS.withEpsilon(0.5) : SUPERSPREADERS;
  }
}
