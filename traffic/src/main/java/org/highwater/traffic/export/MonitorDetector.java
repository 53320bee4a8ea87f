package org.highwater.traffic.export;

import java.util.HashMap;
import java.util.Map;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.Template;
import org.jspecify.annotations.Nullable;

/**
 * Finds that a stream's records may come from several monitors. A monitor is attached to one
 * interface, for one family and direction, with or without a sampler. So a router that names any
 * interface may have others, whose monitors are idle. A monitor chooses a template by the kind of
 * packet, so two that take turns for one protocol are two monitors as well. A template that only
 * replaces another is not.
 */
final class MonitorDetector {
  /** Chosen, not measured: more than one monitor is given in turn while a switch runs. */
  private static final int MAX_REPLACEMENTS = 16;

  private record Use(int template, int previous, int replacements) {}

  private record Attachment(boolean v6, boolean onEgress) {}

  private final Map<Integer, Use> byKind = new HashMap<>();
  private @Nullable Attachment attachment;

  private boolean several;

  /** Takes a record, and says whether the records so far may be of several monitors. */
  boolean observe(int templateId, Template template, byte[] bytes, int at) {
    Attachment own =
        new Attachment(template.hasV6(), template.value(Element.DIRECTION, bytes, at) != 0);
    several |= (attachment != null && !attachment.equals(own)) || template.input(bytes, at) != 0;
    attachment = own;

    int kind = (int) (template.value(Element.PROTO, bytes, at) & 0xff);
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
