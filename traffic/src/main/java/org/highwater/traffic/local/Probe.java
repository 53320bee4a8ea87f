package org.highwater.traffic.local;

import java.io.IOException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.traffic.capture.CardTotals;
import org.highwater.traffic.decode.Counter;
import org.jspecify.annotations.Nullable;

/**
 * An exporter that captures on this host. Only it can ask the kernel for its drops. But its ring
 * overflows only while it is not reading, and Linux shows that, the ring's size, and what its cards
 * have carried meanwhile.
 */
final class Probe {
  /** A sound probe on a fast link is often busy, but not for so many looks without a sleep. */
  private static final int BUSY_LOOKS = 5;

  /** libpcap's. The kernel hands a block over when it is full, or after a second. */
  private static final int BLOCK_BYTES = 262_144;

  /** What the kernel writes before each frame in a ring. */
  private static final int FRAME_HEADER_BYTES = 96;

  /** The ring that a packet socket shares with the kernel, and the socket's inode. */
  private static final Pattern RING =
      Pattern.compile("^(\\p{XDigit}+)-(\\p{XDigit}+) .* socket:\\[(\\d+)]", Pattern.MULTILINE);

  private static final Pattern SLEEPS = Pattern.compile("\nvoluntary_ctxt_switches:\\s*(\\d+)");

  /** Reads a card's totals by its index. The index 0 stands for all cards. */
  interface Cards {
    CardTotals totals(int index) throws IOException;
  }

  private final LocalProcess process;
  private final Cards cards;
  private final long ringBytes;
  private final List<Integer> cardIndexes;
  private CardTotals totals;
  private long sleeps;
  private int busyLooks;

  /** The most that its ring can have taken in since it last slept. */
  private long unreadBytes;

  Probe(LocalProcess process, Cards cards) throws IOException {
    this.process = process;
    this.cards = cards;
    List<MatchResult> rings = RING.matcher(process.read("maps")).results().toList();
    ringBytes = rings.stream().mapToLong(Probe::sizeOf).min().orElse(0);
    cardIndexes =
        process
            .rows("net/packet", 1)
            .filter(socket -> rings.stream().anyMatch(ring -> ring.group(3).equals(socket[8])))
            .map(socket -> Integer.parseInt(socket[4]))
            .toList();
    totals = readTotals();
  }

  private static long sizeOf(MatchResult ring) {
    return Long.parseUnsignedLong(ring.group(2), 16) - Long.parseUnsignedLong(ring.group(1), 16);
  }

  /** Those of the cards that it captures from. */
  List<Integer> cardIndexes() {
    return cardIndexes;
  }

  /** False if it has ended, or reads a file. */
  boolean isCapturing() {
    return ringBytes > 0 && !process.read("cmdline").isEmpty();
  }

  /**
   * Why it may have lost, merged or repeated packets since the last look; null if nothing shows
   * that.
   */
  @Nullable Counter look() throws IOException {
    CardTotals before = totals;
    totals = readTotals();
    long frames = totals.frames() - before.frames();
    long bytes = totals.bytes() - before.bytes() + frames * FRAME_HEADER_BYTES;
    long arrivedBytes =
        frames == 0 ? 0 : Math.max(bytes, BLOCK_BYTES * LocalProbes.LOOK_MS / 1_000);

    String status = process.read("status");
    Matcher counted = SLEEPS.matcher(status);
    long sleepsBefore = sleeps;
    sleeps = counted.find() ? Long.parseLong(counted.group(1)) : 0;
    boolean stopped = status.contains("State:\tT") || status.contains("State:\tt");
    boolean slept = !stopped && (status.contains("State:\tS") || sleeps > sleepsBefore);

    unreadBytes += arrivedBytes;
    busyLooks = stopped ? BUSY_LOOKS : Math.min(BUSY_LOOKS, busyLooks + (slept ? 0 : 1));
    // Two blocks may have been in use when it stopped reading.
    boolean overflowed = busyLooks == BUSY_LOOKS && unreadBytes > ringBytes - 2 * BLOCK_BYTES;
    if (slept) {
      busyLooks = 0;
      unreadBytes = arrivedBytes;
    }
    if (cardIndexes.contains(0)) {
      // On "any" it sees a packet again at each card that it passes.
      return Counter.CARDS_STACKED;
    }
    if (overflowed) {
      return Counter.CAPTURE_BACKLOGS;
    }
    if (totals.merges() && frames > 0) {
      return Counter.CARD_MERGES;
    }
    return totals.missed() > before.missed() ? Counter.CARD_DROPS : null;
  }

  private CardTotals readTotals() throws IOException {
    CardTotals sum = CardTotals.NONE;
    for (int index : cardIndexes) {
      sum = sum.plus(cards.totals(index));
    }
    return sum;
  }
}
