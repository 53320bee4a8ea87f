package org.highwater.traffic.decode;

import java.util.Locale;

/** Everything that a source skips, loses or drops. docs/reference/traces.md explains each. */
public enum Counter {
  FRAMES_NOT_IP,
  FRAMES_DAMAGED,
  FRAMES_UNKNOWN_LINK,
  FRAMES_WITHOUT_TIME,
  SETS_WITHOUT_TEMPLATE,
  SETS_UNUSABLE,
  RECORDS_NOT_EDGE,
  RECORDS_UNKNOWN_INTERFACE,
  RECORDS_UNKNOWN_RATE,
  RECORDS_UNEXPECTEDLY_SAMPLED,
  RECORDS_LATE,
  RECORDS_EARLY,
  RECORDS_OVERSIZED,
  RECORDS_QUEUE_FULL,
  DATAGRAMS_NOT_ALLOWED,
  DATAGRAMS_DAMAGED,
  DATAGRAMS_TOO_MANY_EXPORTERS,
  SEQUENCE_GAPS,
  EXPORTER_DROPS,
  EXPORTER_SILENCES,
  EXPORTER_ARRIVALS,
  LISTENER_STALLS;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
