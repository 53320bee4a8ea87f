package org.highwater.traffic.export;

import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.sflow.PortBalances;
import org.jspecify.annotations.Nullable;

/** The datagrams that share one sequence: those of an observation domain, or of an sFlow agent. */
public interface ExportStream {
  @SuppressWarnings("MutablePublicArray") // It is empty.
  byte[] NO_PREAMBLE = {};

  /**
   * @return whether it described any traffic, at the edge or not
   * @throws MalformedInputException with the offset in the datagram, after giving the sink what
   *     came before
   */
  boolean read(byte[] datagram, int length, ExportSink sink);

  /**
   * A datagram with templates and options that hold for as long as the exporter's process runs, and
   * that it may not repeat for minutes. Empty for any other exporter.
   */
  default byte[] preamble() {
    return NO_PREAMBLE;
  }

  /**
   * Before the first datagram: shares what holds for a whole device with another of its streams.
   */
  default void join(ExportStream sibling) {}

  /** When the last datagram was stamped, by this host's clock; the largest if not known. */
  default long stampedMs() {
    return Long.MAX_VALUE;
  }

  /** Null unless the exporter sends its ports' counters. */
  default @Nullable PortBalances portBalances() {
    return null;
  }

  /** The same with each stream from the same address, whatever its port, version and domain. */
  default void joinSender(ExportStream sibling) {}

  /** Whether a datagram from another source port belongs to this stream all the same. */
  default boolean isContinuedBy(byte[] datagram) {
    return false;
  }

  /** Whether its records are like those of softflowd or pmacct. */
  default boolean comesFromProbe() {
    return false;
  }

  /** Whether its format has no place for IPv6, and no other stream of its router has had any. */
  default boolean cannotShowIpv6() {
    return false;
  }

  /** Before the first datagram: goes by a saved preamble, if that datagram is of the same run. */
  default void resume(byte[] preamble, byte[] first) {}

  /**
   * Whether records since {@code fromMs} may have been scaled by a rate that has not been stated
   * since {@code untilMs}. For the sink's promised rate, a statement since {@code closeMs} will do.
   */
  default boolean hasUnconfirmedRate(long fromMs, long closeMs, long untilMs, ExportSink sink) {
    return false;
  }

  /** Null if the router is not known to state rates. */
  default @Nullable EarlierRates ratesForNextRun() {
    return null;
  }

  /** Takes what {@link #ratesForNextRun} gave before the switch restarted. */
  default void recall(EarlierRates earlier) {}

  /** Whether such a statement, of any rate, may still come by {@code latestMs}. */
  default boolean expectsRate(long fromMs, long untilMs, long latestMs) {
    return false;
  }

  /**
   * A timeout that was raised since it was last stated may still hold flows from before this close.
   * Gives the time by which the next statement is expected to show that, if it is no later than
   * {@code latestMs}; otherwise a time long past.
   */
  default long timeoutRestatedByMs(long closeMs, long latestMs) {
    return Long.MIN_VALUE;
  }
}
