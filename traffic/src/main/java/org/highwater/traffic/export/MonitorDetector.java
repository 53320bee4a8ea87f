package org.highwater.traffic.export;

import java.util.HashMap;
import java.util.Map;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.Template;

/**
 * Finds that a stream's records come from several monitors. One monitor chooses a template by the
 * kind of packet, so two that take turns for one family, protocol and direction are two monitors. A
 * template that only replaces another is not.
 */
final class MonitorDetector {
  /** Chosen, not measured: more than one monitor is given in turn while a switch runs. */
  private static final int MAX_REPLACEMENTS = 16;

  private record Use(int template, int previous, int replacements) {}

  private final Map<Integer, Use> byKind = new HashMap<>();
  private boolean several;

  /** Takes a record, and says whether the records so far have shown several monitors. */
  boolean observe(int templateId, Template template, byte[] bytes, int at) {
    int kind =
        (int) (template.value(Element.PROTO, bytes, at) & 0xff)
            | (template.hasV6() ? 0x100 : 0)
            | (template.value(Element.DIRECTION, bytes, at) == 0 ? 0 : 0x200);
    Use last = byKind.get(kind);
    if (last == null) {
      byKind.put(kind, new Use(templateId, 0, 0));
    } else if (last.template() != templateId) {
      several |= last.previous() == templateId || last.replacements() >= MAX_REPLACEMENTS;
      byKind.put(kind, new Use(templateId, last.template(), last.replacements() + 1));
    }
    return several;
  }
}
