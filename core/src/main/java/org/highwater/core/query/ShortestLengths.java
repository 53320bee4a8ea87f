package org.highwater.core.query;

/** Where a range of prefixes begins, for each family: the 16 and the 32 of {@code /16..32}. */
public record ShortestLengths(int v4, int v6) {
  public int of(boolean isV6) {
    return isV6 ? v6 : v4;
  }
}
