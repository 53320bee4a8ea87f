package org.highwater.wire.frame;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.list.ListLimits;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.Messages;
import org.jspecify.annotations.Nullable;

/**
 * Reports from one switch for one epoch. Immutable. Blocks are grouped into a section for each
 * shard, which is a measurement's id modulo 60, so a block need only name the rest of its id:
 *
 * <pre>
 * byte    Messages.FRAME     varint  epoch     varint  sequence × 2, plus 1 if sealed
 * [seal: varint plan version, × 2 and plus 1 if it has lists; version less base version, bytes,
 *        packets, sampling rate plus 2^31 × unknown fields, plus 2^41 if it has a loss,
 *        [if the rate is over 1: largest packet, jumbo bytes, lost packets],
 *        secret version, [dropped packets and bytes, unread fields, their packets and bytes],
 *        [varint lists, and for each the version less its id]]
 * 8 bytes the shards that have a section; then for each, a varint length and its blocks
 * </pre>
 *
 * If the highest bit of the shards is set, {@link PairPack}s follow, each after a varint length.
 * Together they have no more reports than one may.
 */
public final class Frame {
  static final long HAS_PACK = 1L << 63;
  static final int MAX_PACKS = 32;

  private static final int UNKNOWN_FIELDS_SHIFT = 31;
  private static final long HAS_LOSS = 1L << 41;

  private final byte[] bytes;
  private final int from;
  private final int to;
  private final FrameHead head;
  private final long present;

  /** Where each present section's length begins, and at the end where the last one ends. */
  private final int[] starts;

  /** Whether a pack follows the sections. */
  private final boolean packed;

  private Frame(ByteSource source) {
    bytes = source.array();
    from = source.position();
    to = from + source.remaining();
    head = FrameHead.read(source);
    long shards = source.fixed(8);
    packed = (shards & HAS_PACK) != 0;
    present = shards & ~HAS_PACK;
    starts = new int[Long.bitCount(present) + 1];
    for (int i = 0; i < starts.length - 1; i++) {
      starts[i] = source.position();
      source.skip(source.varintUpTo(Messages.MAX_UPSTREAM_BYTES));
    }
    starts[starts.length - 1] = source.position();
    if (source.remaining() > 0 != packed || present >>> Measurement.SHARDS != 0) {
      throw new BadFrameException("sections do not match the frame");
    }
  }

  public static Frame fromSwitch(byte[] message) {
    return new Frame(new ByteSource(message));
  }

  /** The same, for a message that is part of an array. It is not copied. */
  public static Frame fromSwitch(byte[] bytes, int from, int to) {
    return new Frame(new ByteSource(bytes).reset(bytes, from, to));
  }

  /** Reads the packs, if there are any. The result is valid until this thread's next call. */
  public UnpackedPairs pairs() {
    return pairs(id -> Long.MAX_VALUE);
  }

  /**
   * The same, without the pairs that a merge would discard.
   *
   * @param cutOfId for a measurement's id, the coupon from which on its pairs are left out
   */
  public UnpackedPairs pairs(LongUnaryOperator cutOfId) {
    return packed
        ? PairUnpacker.unpack(
            new ByteSource(bytes).reset(bytes, starts[starts.length - 1], to), cutOfId)
        : UnpackedPairs.NONE;
  }

  public static EpochTrailer readSeal(ByteSource source) {
    long versionAndLists = source.varint();
    long version = versionAndLists >>> 1;
    long baseVersion = version - source.varint();
    long bytes = source.varint();
    long packets = source.varint();
    long input = source.varint();
    long rateAndFields = input & ~HAS_LOSS;
    if (rateAndFields >>> UNKNOWN_FIELDS_SHIFT > (UnknownFields.ALL | UnknownFields.ROUTING)) {
      throw new BadFrameException("a seal's sampling rate or unknown fields are out of range");
    }
    EpochTrailer seal =
        new EpochTrailer(
            version,
            baseVersion,
            bytes,
            packets,
            readSampling((int) rateAndFields & Integer.MAX_VALUE, source),
            List.of(),
            source.varint(),
            (int) (rateAndFields >>> UNKNOWN_FIELDS_SHIFT),
            (input & HAS_LOSS) == 0 ? InputLoss.NONE : readLoss(source));
    if (versionAndLists % 2 == 0) {
      return seal;
    }
    int lists = source.varintUpTo(ListLimits.MAX_LISTS + ListLimits.MAX_ALTERNATIVES);
    return seal.withLists(Stream.generate(() -> version - source.varint()).limit(lists).toList());
  }

  private static InputSampling readSampling(int rate, ByteSource source) {
    return rate > 1
        ? new InputSampling(rate, source.varintUpTo(0xffff), source.varint(), source.varint())
        : new InputSampling(rate, 0, 0, 0);
  }

  private static InputLoss readLoss(ByteSource source) {
    return new InputLoss(
        new InputLoss.Amount(source.varint(), source.varint()),
        source.varintUpTo(UnknownFields.ALL | UnknownFields.GUESSED) & ~UnknownFields.ROUTING,
        new InputLoss.Amount(source.varint(), source.varint()));
  }

  /** An epoch's last frame, with a changed seal. */
  public static byte[] resealed(byte[] message, UnaryOperator<EpochTrailer> change) {
    FrameHead head = FrameHead.read(message);
    return withHead(message, head.epoch(), change.apply(requireNonNull(head.seal())));
  }

  /** The same reports at the same place in the sequence, for this epoch and with this seal. */
  public static byte[] withHead(byte[] message, long epoch, @Nullable EpochTrailer seal) {
    ByteSource source = new ByteSource(message);
    FrameHead head = FrameHead.read(source);
    ByteSink sink = new ByteSink();
    writeHead(sink, epoch, head.sequence(), seal);
    return sink.append(message, source.position(), source.remaining()).toArray();
  }

  static void writeHead(ByteSink sink, long epoch, int sequence, @Nullable EpochTrailer seal) {
    sink.oneByte(Messages.FRAME).varint(epoch).varint(2L * sequence + (seal == null ? 0 : 1));
    if (seal != null) {
      writeSeal(sink, seal);
    }
  }

  public static void writeSeal(ByteSink sink, EpochTrailer seal) {
    sink.varint(2 * seal.planVersion() + (seal.lists().isEmpty() ? 0 : 1));
    sink.varint(seal.planVersion() - seal.planBaseVersion());
    sink.varint(seal.bytes()).varint(seal.packets());
    InputLoss loss = seal.loss();
    sink.varint(
        (loss.isNone() ? 0 : HAS_LOSS)
            | (long) seal.unknownFields() << UNKNOWN_FIELDS_SHIFT
            | seal.samplingRate());
    InputSampling sampling = seal.sampling();
    if (sampling.isSampled()) {
      sink.varint(sampling.largestPacketBytes());
      sink.varint(sampling.jumboBytes()).varint(sampling.lostPackets());
    }
    sink.varint(seal.secretVersion());
    if (!loss.isNone()) {
      sink.varint(loss.dropped().packets()).varint(loss.dropped().bytes());
      sink.varint(loss.unreadFields());
      sink.varint(loss.partlyRead().packets()).varint(loss.partlyRead().bytes());
    }
    if (!seal.lists().isEmpty()) {
      sink.varint(seal.lists().size());
      seal.lists().forEach(id -> sink.varint(seal.planVersion() - id));
    }
  }

  /** Points the source at the shard's blocks, of which there may be none. */
  void section(int shard, ByteSource source) {
    if ((present >>> shard & 1) == 0) {
      source.reset(bytes, 0, 0);
    } else {
      int index = indexOf(shard);
      source.reset(bytes, starts[index], starts[index + 1]).varint();
    }
  }

  private int indexOf(int shard) {
    return Long.bitCount(present & ~(-1L << shard));
  }

  public FrameHead head() {
    return head;
  }

  /** The shards that have blocks here. */
  public long sections() {
    return present;
  }

  public int size() {
    return to - from;
  }
}
