package org.highwater.agent.config;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.wire.config.Setting;

/**
 * The keys of {@code source} that earlier releases had. A file that still has one does not load,
 * and the message says what to do in its place.
 */
public final class RemovedKeys {
  private static final Map<String, String> ADVICE =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry(
                  "frames_are_plain",
                  "no setting can promise which frames will come. Delete this line. Run the switch on"
                      + " the host of softflowd or pmacct, with CAP_NET_RAW, or replace that program"
                      + " with 'from: capture://CARD' or 'highwater capture'"),
              Map.entry(
                  "stamp_by_arrival",
                  "a record's arrival does not show when its traffic flowed. Delete this line, and"
                      + " set the router's clock by NTP. A router whose IPFIX has no usable times"
                      + " must export NetFlow v9"),
              Map.entry(
                  "loses_nothing",
                  "no setting can promise that a router will lose nothing. Delete this line, and"
                      + " have the router send its statistics at least once a minute")));

  private RemovedKeys() {}

  public static Set<String> names() {
    return Set.copyOf(ADVICE.keySet());
  }

  /** Returns these settings, or throws a {@code ConfigException} if they have a removed key. */
  static Setting refuseIn(Setting source) {
    ADVICE.forEach(
        (key, advice) -> {
          if (source.get(key).isPresent()) {
            throw source.get(key).wrong("this setting was removed, because " + advice);
          }
        });
    return source;
  }
}
