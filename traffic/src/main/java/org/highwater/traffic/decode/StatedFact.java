package org.highwater.traffic.decode;

import java.util.Locale;

/**
 * What an operator can state about a meter, where its exports show a risk that they cannot rule
 * out. Each is a key of a source. Until it is stated, that risk is in the bound or keeps the switch
 * missing, and the switch prints the {@link #line}.
 */
public enum StatedFact {
  /** The router samples or meters no packet both as it enters and as it leaves. */
  SAMPLES_PACKETS_ONCE,

  /** The traffic does not keep step with a sampler that takes every nth packet. */
  TRAFFIC_IS_APERIODIC,

  /** Every monitor has a rate that the options state, so records need not show which is theirs. */
  ALL_MONITORS_SAMPLE,

  /** The router never exports its sampling rate, so no options will contradict sampling_rate. */
  SENDS_NO_SAMPLING_RATE,

  /** The active timeout exports a flow that has fallen idle too. */
  CUTS_IDLE_FLOWS,

  /** Elements 23 and 24 count what the router forwarded of a flow, and not its replies. */
  OUT_COUNTS_ARE_FORWARDED;

  public String key() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** As it is written in a switch's configuration. */
  public String line() {
    return key() + ": true";
  }
}
