package org.highwater.core.query;

import java.util.List;

/** What is counted for each key. {@code items} is empty unless the count is distinct. */
public record Measure(Kind kind, List<KeyPart> items) {
  public static final Measure BYTES = new Measure(Kind.BYTES, List.of());
  public static final Measure PACKETS = new Measure(Kind.PACKETS, List.of());

  /** The three measures. */
  public enum Kind {
    BYTES,
    PACKETS,
    DISTINCT
  }

  public Measure {
    items = List.copyOf(items);
  }

  public static Measure distinct(List<KeyPart> items) {
    return new Measure(Kind.DISTINCT, items);
  }

  public boolean isDistinct() {
    return kind == Kind.DISTINCT;
  }
}
