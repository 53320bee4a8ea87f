package org.highwater.aggregation.store;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.frame.FrameHead;
import org.jspecify.annotations.Nullable;

/**
 * The frames that a coordinator holds of one epoch: those of its own switches, and spare copies of
 * other coordinators'. They are kept packed, as they came. Used by one thread.
 */
public final class EpochReports {
  /** No switch restarts this often within an epoch. */
  private static final int MAX_RUNS = 4;

  private static final int MAX_SWITCH_BYTES = 2 * Budgets.SEND_BUFFER_BYTES;

  /** Copying so much takes about 12 ms of processor time, and a few ms of a link. */
  private static final int LIGHT_BYTES = 4 << 20;

  /** What became of a frame. */
  public enum Outcome {
    KEPT,
    REPEATED,
    OUT_OF_WINDOW,
    NO_ROOM,
    REVOKED
  }

  private record Holder(int device, long certificate) {}

  private final long epoch;
  private final Arena arena;
  private final Int2ObjectOpenHashMap<List<Contribution>> runs = new Int2ObjectOpenHashMap<>();
  private final Int2IntOpenHashMap bytesByDevice = new Int2IntOpenHashMap();

  /** A replacement's, or a standby collector's, is apart from that of the first certificate. */
  private final Object2IntMap<Holder> quotaNumbers = new Object2IntOpenHashMap<>();

  private final List<Contribution> contributions = new ArrayList<>();
  private final List<StoredFrame> ownFrames = new ArrayList<>();
  private final List<StoredFrame> spareFrames = new ArrayList<>();
  private final List<StoredFrame> framesToDecode = new ArrayList<>();
  private final List<Contribution> sealedWithGaps = new ArrayList<>();
  private final CopyQueue toCopy = new CopyQueue();
  private final BitSet whole = new BitSet();
  private final BitSet own = new BitSet();
  private final BitSet excused = new BitSet();
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private int chunkUsed;
  private long bytes;
  private long ownBytes;
  private int version;

  public EpochReports(long epoch, ChunkPool pool) {
    this.epoch = epoch;
    arena = new Arena(pool);
  }

  /**
   * @param message the frame as its switch sent it
   * @param fromSwitch false for a spare copy
   */
  public Outcome add(int device, long incarnation, byte[] message, boolean fromSwitch) {
    return add(
        device, incarnation, 0, FrameHead.read(message), ByteBuffer.wrap(message), fromSwitch);
  }

  Outcome add(
      int device,
      long incarnation,
      long certificate,
      FrameHead head,
      ByteBuffer message,
      boolean fromSwitch) {
    int length = message.remaining();
    Contribution from = contributionFor(device, incarnation, certificate);
    if (from == null || bytesByDevice.get(device) > MAX_SWITCH_BYTES) {
      return Outcome.NO_ROOM;
    }
    if (!from.lacks(head)) {
      return Outcome.REPEATED;
    }
    if (chunk.capacity() - chunkUsed < length) {
      ByteBuffer next = arena.take();
      if (next == null) {
        return Outcome.NO_ROOM;
      }
      chunk = next;
      chunkUsed = 0;
    }
    chunk.put(chunkUsed, message, message.position(), length);
    StoredFrame frame = new StoredFrame(from, certificate, chunk, chunkUsed, length);
    chunkUsed += length;
    bytes += length;
    bytesByDevice.addTo(device, length);
    boolean hadWhole = whole.get(device);
    from.add(head, frame);
    if (!hadWhole && from.isWhole()) {
      // It may be in an answer, and a revision over another run might not improve on that.
      List<Contribution> ofDevice = runs.get(device);
      Collections.swap(ofDevice, 0, ofDevice.indexOf(from));
    }
    if (own.get(device)) {
      framesToDecode.add(frame);
      ownBytes += length;
    }
    if (fromSwitch) {
      takeOver(device);
      ownFrames.add(frame);
      toCopy.add(frame, bytesByDevice.get(device));
      if (head.seal() != null && from.gapEnd() > 0) {
        sealedWithGaps.add(from);
      }
    } else {
      spareFrames.add(frame);
    }
    if (from.seal() != null) {
      review(device);
    }
    return Outcome.KEPT;
  }

  private @Nullable Contribution contributionFor(int device, long incarnation, long certificate) {
    Contribution run = contribution(device, incarnation);
    List<Contribution> ofDevice = runs.computeIfAbsent(device, unused -> new ArrayList<>(1));
    if (run == null && ofDevice.size() < MAX_RUNS) {
      int index = contributions.size();
      int quota = quotaNumbers.computeIfAbsent(new Holder(device, certificate), _ -> index);
      run = new Contribution(index, device, incarnation, quota);
      ofDevice.add(run);
      contributions.add(run);
    }
    return run;
  }

  /** Null if nothing is held of that run of the switch. */
  public @Nullable Contribution contribution(int device, long incarnation) {
    for (Contribution run : runs.getOrDefault(device, List.of())) {
      if (run.incarnation() == incarnation) {
        return run;
      }
    }
    return null;
  }

  /** Whether more frames of that run would be kept, and could make a report of it. */
  boolean lacks(int device, long incarnation) {
    Contribution run = contribution(device, incarnation);
    return bytesByDevice.get(device) <= MAX_SWITCH_BYTES
        && (run == null
            ? runs.getOrDefault(device, List.of()).size() < MAX_RUNS
            : !run.isWhole() && !run.isExcused());
  }

  /** The switch's run that was whole first; null if it has none. */
  public @Nullable Contribution wholeContribution(int device) {
    for (Contribution run : runs.getOrDefault(device, List.of())) {
      if (run.isWhole()) {
        return run;
      }
    }
    return null;
  }

  /**
   * Makes this the home of a switch that has moved here with nothing left to send. Its spare copy
   * is then decoded at once, while the merge still waits for the switches that do have to send
   * again.
   */
  public void adopt(int device) {
    if (whole.get(device)) {
      takeOver(device);
    }
  }

  /**
   * Takes over the switches of a lost coordinator, without waiting for them to move here.
   *
   * @param inherited whether this coordinator is the next home of a switch
   */
  public void inherit(IntPredicate inherited) {
    for (Contribution run : contributions) {
      if (!own.get(run.device()) && inherited.test(run.device())) {
        takeOver(run.device());
      }
    }
  }

  private void takeOver(int device) {
    if (!own.get(device)) {
      own.set(device);
      runs.get(device).forEach(run -> framesToDecode.addAll(run.frames()));
      ownBytes += bytesByDevice.get(device);
      version += whole.get(device) ? 1 : 0;
    }
  }

  /** All frames of the {@link #own} switches, however they came. It only grows. Not a copy. */
  public List<StoredFrame> framesToDecode() {
    return framesToDecode;
  }

  /** Those whose switches sent the seal here without all the rest, in that order. Not a copy. */
  public List<Contribution> sealedWithGaps() {
    return sealedWithGaps;
  }

  /** Keeps a contribution out of every answer, because one of its frames cannot be read. */
  public void markDamaged(Contribution contribution) {
    contribution.damaged = true;
    review(contribution.device());
  }

  /**
   * Forgets every run that has a frame sent with one of these certificates. The switch's limits
   * start afresh, so that nothing which the former holder sent keeps its replacement out.
   */
  void drop(LongSet certificates, BitSet spared) {
    for (Contribution run : contributions) {
      int device = run.device();
      if (!spared.get(device) && run.wasSentWith(certificates) && runs.get(device).remove(run)) {
        // A merge may have been given it already.
        run.damaged = true;
        bytesByDevice.addTo(device, -run.frames().stream().mapToInt(StoredFrame::length).sum());
        excused.clear(device);
        review(device);
      }
    }
  }

  private void review(int device) {
    whole.set(device, wholeContribution(device) != null);
    for (Contribution run : runs.get(device)) {
      excused.set(device, excused.get(device) || run.isExcused());
    }
    version++;
  }

  public long epoch() {
    return epoch;
  }

  /** Holds the frames. */
  public Arena arena() {
    return arena;
  }

  /** The frames that came straight from their switches, in order of arrival. Not a copy. */
  public List<StoredFrame> ownFrames() {
    return ownFrames;
  }

  /** Those of them that the other holders are to have. */
  public CopyQueue toCopy() {
    return toCopy;
  }

  /** The frames that came from other coordinators, in order of arrival. Not a copy. */
  public List<StoredFrame> spareFrames() {
    return spareFrames;
  }

  /** The switches that have a whole contribution here. Not a copy. */
  public BitSet whole() {
    return whole;
  }

  /**
   * The switches that have sent frames straight to this coordinator, or that it has taken over. Not
   * a copy.
   */
  public BitSet own() {
    return own;
  }

  /**
   * The switches that saw only part of the epoch or sent unreadable frames, and are not waited for.
   * Not a copy.
   */
  public BitSet excused() {
    return excused;
  }

  /** Rises whenever {@link #whole} or {@link #excused} may have changed. */
  public int version() {
    return version;
  }

  public long bytes() {
    return bytes;
  }

  public int bytesOf(int device) {
    return bytesByDevice.get(device);
  }

  /** Whether its own switches have sent so little that copying it all holds up nothing. */
  public boolean isLight() {
    return ownBytes < LIGHT_BYTES;
  }

  /** Of the {@link #framesToDecode}. */
  public long ownBytes() {
    return ownBytes;
  }
}
