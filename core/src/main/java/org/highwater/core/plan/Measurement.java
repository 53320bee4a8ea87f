package org.highwater.core.plan;

import java.util.List;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;

/**
 * What the switches count for a query: a filter, a key, and a sum or distinct count. Queries that
 * differ only in threshold and accuracy share one.
 *
 * @param id the same on every node, and never reused
 * @param filter the {@linkplain org.highwater.core.query.Query#effectiveFilter effective} one
 * @param exactPairs for a distinct count: whether pairs get long fingerprints and a duplicate
 *     filter that almost never errs, which low thresholds and tight bounds need
 * @param lossyFilter for any other distinct count: whether its duplicate filter suppresses a known
 *     fraction of the new pairs, which takes far fewer counters
 */
public record Measurement(
    long id,
    Filter filter,
    List<KeyPart> key,
    Measure measure,
    boolean exactPairs,
    boolean lossyFilter) {
  /**
   * A frame has a section for each shard: the measurements whose ids are equal modulo this. It is
   * part of the wire format, and must fit the one word in which a frame lists its sections.
   */
  public static final int SHARDS = 60;

  /** Without a lossy filter. */
  public Measurement(
      long id, Filter filter, List<KeyPart> key, Measure measure, boolean exactPairs) {
    this(id, filter, key, measure, exactPairs, false);
  }

  public int shard() {
    return (int) (id % SHARDS);
  }
}
