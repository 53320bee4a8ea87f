package org.highwater.aggregation.store;

import java.util.Locale;

/**
 * What a switch's first standby does with its frames, for the comparison in
 * journal/twins-or-lazy-copies.md. The system property {@code highwater.twin} chooses.
 */
public enum Twin {
  /** It is sent only what the switch could not send again at once. */
  NONE,
  /** It is sent every frame at once, and decodes them if the home is lost. */
  RAW,
  /** It is sent every frame at once, and keeps them decoded and sorted among its own rows. */
  DECODED;

  public static final Twin CHOSEN =
      valueOf(System.getProperty("highwater.twin", "none").toUpperCase(Locale.ROOT));
}
