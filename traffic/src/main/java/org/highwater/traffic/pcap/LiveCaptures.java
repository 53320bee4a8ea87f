package org.highwater.traffic.pcap;

import java.util.regex.Pattern;
import org.highwater.traffic.decode.UnsuitableInputException;
import org.highwater.traffic.packet.LinkType;

/**
 * What a live capture must show, so that each packet which entered counts once. A file is the
 * traffic whatever it holds, and is not asked for any of this.
 */
final class LiveCaptures {
  /** Statistics that are rarer than this come too late for a revision. */
  private static final int STATISTICS_MS = 26_000;

  private static final String INSTEAD =
      "write this pipe with 'highwater capture CARD', or on the switch's own host set 'from: capture://CARD'";

  /** In pcap's filters, "and" and "or" bind alike, from the left. */
  private static final Pattern ONLY_INBOUND =
      Pattern.compile("(.*(\\band|&&) +)?inbound|inbound +(and\\b|&&)(?!.*(\\bor\\b|\\|\\|)).*");

  private LiveCaptures() {}

  static void checkLink(LinkType link) {
    require(
        link != LinkType.LINUX_COOKED && link != LinkType.LINUX_COOKED_2,
        "a capture on 'any' sees a packet again at each bond, bridge and VLAN");
  }

  static void checkApplication(String name) {
    require(!name.startsWith("Dumpcap"), "dumpcap declares its drops only when it ends");
  }

  static boolean isOnlyInbound(String filter) {
    return ONLY_INBOUND.matcher(filter).matches();
  }

  static void checkDirection(boolean known) {
    require(known, "a pcapng packet has no direction flag, and its interface no filter 'inbound'");
  }

  /** For an interface that has had frames for so long, and no count of its drops. */
  static void checkWithoutStatistics(long durationMs) {
    require(durationMs <= STATISTICS_MS, "this pcapng has no statistics, so its drops are unknown");
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new UnsuitableInputException(problem + "; " + INSTEAD);
    }
  }
}
