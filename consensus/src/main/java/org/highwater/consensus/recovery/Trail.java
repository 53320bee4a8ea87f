package org.highwater.consensus.recovery;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.highwater.core.catalog.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Shows whether two nodes of one cluster have applied different commands. Raft rules that out only
 * while no majority forgets: a sole voter on an old disk saves other entries under the same terms
 * and indexes. No I/O. Safe for any thread.
 *
 * <p>It keeps the hash chain's value at the latest commands, and at each term's first and last. A
 * node that has started again leads only in a new term, so the latter tell logs apart however long
 * ago they parted. Where it has kept nothing, it contradicts nothing.
 */
public final class Trail {
  /** Both were chosen by hand. The first is over half an hour of a quiet cluster's commands. */
  private static final int MAX_RECENT = 4_096;

  private static final int MAX_TERMS = 256;

  /**
   * An applied command, and 64 bits of the hash of all up to it and of their verdicts. In a log
   * that has a {@link ReceiptKey}, the lower 32 depend on the commands alone.
   */
  public record Step(long term, long index, long hash) {
    private static final int BYTES = 3 * Long.BYTES;

    public LogPosition position() {
      return new LogPosition(term, index);
    }

    public Step withCommands(int checksum) {
      return new Step(term, index, hash >>> 32 << 32 | Integer.toUnsignedLong(checksum));
    }

    private boolean hasTheCommandsOf(Step other) {
      return term == other.term && index == other.index && (int) hash == (int) other.hash;
    }

    private static Step from(ByteBuffer in) {
      return new Step(in.getLong(), in.getLong(), in.getLong());
    }

    private void putIn(ByteBuffer out) {
      out.putLong(term).putLong(index).putLong(hash);
    }
  }

  /**
   * What one node tells another of its trail.
   *
   * @param first the first command of that step's term, if it is known
   */
  public record Claim(Step last, @Nullable Step first) {
    public byte[] encode() {
      ByteBuffer out = ByteBuffer.allocate((first == null ? 1 : 2) * Step.BYTES);
      last.putIn(out);
      if (first != null) {
        first.putIn(out);
      }
      return out.array();
    }

    /** As a receipt carries it. */
    public List<Long> numbers() {
      return Stream.concat(Stream.of(last), Stream.ofNullable(first))
          .flatMap(step -> Stream.of(step.term(), step.index(), step.hash()))
          .toList();
    }

    /** A number that follows the last whole step is the receipt's tag. */
    static Optional<Claim> ofNumbers(List<Long> numbers) {
      ByteBuffer bytes = ByteBuffer.allocate(numbers.size() * Long.BYTES / Step.BYTES * Step.BYTES);
      numbers.stream().limit(bytes.capacity() / Long.BYTES).forEach(bytes::putLong);
      return decode(bytes.array());
    }

    public static Optional<Claim> decode(byte @Nullable [] bytes) {
      if (bytes == null || (bytes.length != Step.BYTES && bytes.length != 2 * Step.BYTES)) {
        return Optional.empty();
      }
      ByteBuffer in = ByteBuffer.wrap(bytes);
      return Optional.of(new Claim(Step.from(in), in.hasRemaining() ? Step.from(in) : null));
    }
  }

  // By index. Each has no gap from its first step on.
  private final NavigableMap<Long, Step> recent = new TreeMap<>();
  private final NavigableMap<Long, Step> firsts = new TreeMap<>();
  private final NavigableMap<Long, Step> lasts = new TreeMap<>();
  private long through = -1;

  /** Of a state whose past is unknown. */
  public Trail() {}

  /** Of a state that a cluster begins with. */
  public static Trail ofANewCluster() {
    Trail trail = new Trail();
    Step start = new Step(0, 0, 0);
    trail.recent.put(0L, start);
    trail.firsts.put(0L, start);
    return trail;
  }

  public synchronized void add(Step step) {
    if (!recent.isEmpty() && recent.lastEntry().getValue().term() != step.term()) {
      keep(recent.lastEntry().getValue(), lasts, MAX_TERMS);
      keep(step, firsts, MAX_TERMS);
    }
    keep(step, recent, MAX_RECENT);
    pass(step.index());
  }

  private static void keep(Step step, NavigableMap<Long, Step> steps, int limit) {
    steps.put(step.index(), step);
    if (steps.size() > limit) {
      steps.pollFirstEntry();
    }
  }

  /** No command up to that entry is yet to be added. */
  public synchronized void pass(long index) {
    through = Math.max(through, index);
  }

  /** The last entry that was applied, which may be no command. */
  public synchronized long through() {
    return through;
  }

  public Optional<Claim> claim() {
    return claimUpTo(Long.MAX_VALUE);
  }

  /** The claim that a node which has come as far as that entry is best able to check. */
  public synchronized Optional<Claim> claimUpTo(long index) {
    Step first = floor(firsts, index);
    Step last = floor(recent, index);
    return Optional.ofNullable(last == null ? first : last).map(step -> new Claim(step, first));
  }

  /** Whether no one log can hold both this trail and that claim. */
  public synchronized boolean contradicts(Claim other) {
    return contradicts(other, Step::equals);
  }

  private boolean contradicts(Claim other, BiPredicate<Step, Step> agree) {
    Step own = floor(recent, Long.MAX_VALUE);
    Step first = other.first();
    if (own == null) {
      return false;
    } else if (lacks(other.last(), agree) || (first != null && lacks(first, agree))) {
      return true;
    } else if (first == null) {
      return false;
    } else if (first.index() > own.index()) {
      return first.term() <= own.term();
    }
    Step ownFirst = floor(firsts, other.last().index());
    return ownFirst != null && !agree.test(ownFirst, first);
  }

  /**
   * Whether that receipt, of this cluster, is for a command that has not been applied here. Raft's
   * own entries save nothing, so they do not count. Nor do verdicts: a node that decides otherwise
   * than the majority gives receipts until it finds that out, and they must not stop the others.
   */
  public synchronized boolean lacks(Receipt shown) {
    return Claim.ofNumbers(shown.trail())
        .map(claim -> claim.last().index() > through || contradicts(claim, Step::hasTheCommandsOf))
        .orElse(shown.index() > through);
  }

  /** Whether no one log can hold both trails, whichever of the two has come further. */
  public boolean contradicts(Trail other) {
    return other.claim().filter(this::contradicts).isPresent()
        || claim().filter(other::contradicts).isPresent();
  }

  private boolean lacks(Step step, BiPredicate<Step, Step> agree) {
    Step own = lastUpTo(step.index());
    return step.index() <= through && own != null && !agree.test(own, step);
  }

  /** The last command that was applied up to that entry, if it is known. */
  private @Nullable Step lastUpTo(long index) {
    Step last = floor(lasts, index);
    boolean isBetweenTerms =
        last != null && firsts.subMap(last.index(), false, index, true).isEmpty();
    return isBetweenTerms ? last : floor(recent, index);
  }

  private static @Nullable Step floor(NavigableMap<Long, Step> steps, long index) {
    Map.Entry<Long, Step> entry = steps.floorEntry(index);
    return entry == null ? null : entry.getValue();
  }

  /** Of the recent steps, only the last is kept. Bytes that follow the result do no harm. */
  public synchronized byte[] encode() {
    Step last = floor(recent, Long.MAX_VALUE);
    if (last == null) {
      return new byte[0];
    }
    ByteBuffer out = ByteBuffer.allocate(16 + (firsts.size() + 1) * Step.BYTES);
    out.putLong(through).putInt(firsts.size());
    firsts.values().forEach(step -> step.putIn(out));
    last.putIn(out);
    return out.putInt(checksum(out)).array();
  }

  /** For a snapshot: {@link #encode}'s bytes, and then up to 105 kB of the steps that they lack. */
  public synchronized byte[] encodeInFull() {
    byte[] brief = encode();
    ByteBuffer out =
        ByteBuffer.allocate(brief.length + 12 + (recent.size() + lasts.size()) * Step.BYTES);
    out.put(brief).putInt(recent.size()).putInt(lasts.size());
    recent.values().forEach(step -> step.putIn(out));
    lasts.values().forEach(step -> step.putIn(out));
    return out.putInt(checksum(out)).array();
  }

  /** Damaged bytes give a trail whose past is unknown. */
  public static Trail decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int count = bytes.length < 16 ? -1 : in.getInt(Long.BYTES);
    Trail trail = new Trail();
    if (count < 0 || bytes.length < 16 + (count + 1L) * Step.BYTES) {
      return trail;
    }
    trail.pass(in.getLong());
    trail.firsts.putAll(read(in, in.getInt()));
    trail.recent.putAll(read(in, 1));
    if (checksum(in) != in.getInt()) {
      return new Trail();
    }
    trail.addRest(in);
    return trail;
  }

  /** Takes what only {@link #encodeInFull} writes, if it is there and sound. */
  private void addRest(ByteBuffer in) {
    if (in.remaining() < 12) {
      return;
    }
    long recentCount = Integer.toUnsignedLong(in.getInt());
    long lastCount = Integer.toUnsignedLong(in.getInt());
    if (in.remaining() >= (recentCount + lastCount) * Step.BYTES + Integer.BYTES) {
      Map<Long, Step> moreRecent = read(in, recentCount);
      Map<Long, Step> moreLasts = read(in, lastCount);
      if (checksum(in) == in.getInt()) {
        recent.putAll(moreRecent);
        lasts.putAll(moreLasts);
      }
    }
  }

  private static Map<Long, Step> read(ByteBuffer in, long count) {
    Map<Long, Step> steps = new TreeMap<>();
    for (long left = count; left > 0; left--) {
      Step step = Step.from(in);
      steps.put(step.index(), step);
    }
    return steps;
  }

  private static int checksum(ByteBuffer upToItsPosition) {
    CRC32C crc = new CRC32C();
    crc.update(upToItsPosition.duplicate().flip());
    return (int) crc.getValue();
  }
}
