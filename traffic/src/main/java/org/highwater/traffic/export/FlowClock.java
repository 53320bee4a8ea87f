package org.highwater.traffic.export;

import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.Template;

/** Works out when a flow ended from whichever of the many time elements its exporter uses. */
final class FlowClock {
  private static final long NTP_TO_UNIX_SECONDS = 2_208_988_800L;

  private long exportMs;

  /** When uptime was 0, or 0 if that is not known. */
  private long bootMs;

  void beginIpfix(long exportSeconds) {
    exportMs = exportSeconds * 1000;
  }

  /** The header has whole seconds, so NetFlow's times can be up to a second early. */
  void beginNetflow(long exportSeconds, long uptimeMs) {
    exportMs = exportSeconds * 1000;
    bootMs = exportMs - uptimeMs;
  }

  void learn(Template options, byte[] bytes, int at) {
    if (options.has(Element.BOOT_MS)) {
      bootMs = options.value(Element.BOOT_MS, bytes, at);
    }
  }

  long endMs(Template template, byte[] bytes, int at) {
    if (template.has(Element.END_MS)) {
      return template.value(Element.END_MS, bytes, at);
    }
    if (template.has(Element.END_MICROS)) {
      return ofNtp(template.value(Element.END_MICROS, bytes, at));
    }
    if (template.has(Element.END_NANOS)) {
      return ofNtp(template.value(Element.END_NANOS, bytes, at));
    }
    if (template.has(Element.END_SECONDS)) {
      return template.value(Element.END_SECONDS, bytes, at) * 1000;
    }
    if (template.has(Element.END_DELTA_MICROS)) {
      return exportMs - (template.value(Element.END_DELTA_MICROS, bytes, at) + 999) / 1000;
    }
    learn(template, bytes, at);
    if (template.has(Element.END_UPTIME) && bootMs != 0) {
      // Uptime wraps after 49 days, so take the moment nearest the export that has this uptime.
      return exportMs + (int) (bootMs + template.value(Element.END_UPTIME, bytes, at) - exportMs);
    }
    return ExportSink.NO_TIME;
  }

  private static long ofNtp(long stamp) {
    // The subtraction wraps, as NTP's seconds will in 2036.
    long seconds = ((stamp >>> 32) - NTP_TO_UNIX_SECONDS) & 0xffffffffL;
    return seconds * 1000 + ((stamp & 0xffffffffL) * 1000 >>> 32);
  }
}
