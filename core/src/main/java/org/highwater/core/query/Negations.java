package org.highwater.core.query;

import java.util.List;

/**
 * What a filter leaves out: the records that match any of these. Negated numbers are not here,
 * since a filter holds them as the ranges that remain.
 *
 * @param flagMask 0 leaves nothing out
 * @param lists at most one for each address and list, in {@link ListCondition#ORDER}
 */
public record Negations(
    List<Prefix> srcIp,
    List<Prefix> dstIp,
    int flagMask,
    int flagValue,
    List<ListCondition> lists) {
  public static final Negations NONE = new Negations(List.of(), List.of(), 0, 0, List.of());

  public Negations {
    srcIp = List.copyOf(srcIp);
    dstIp = List.copyOf(dstIp);
    lists = List.copyOf(lists);
  }

  public List<Prefix> prefixes(Field address) {
    return address == Field.SRC_IP ? srcIp : dstIp;
  }

  public boolean leavesOutFlags(int flags) {
    return flagMask != 0 && (flags & flagMask) == flagValue;
  }

  /** Whether it reads flags beyond the eight that have names, which costs a switch far more. */
  public boolean readsHighFlags() {
    return flagMask >>> Byte.SIZE != 0;
  }
}
