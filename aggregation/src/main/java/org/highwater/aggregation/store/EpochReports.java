package org.highwater.aggregation.store;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.highwater.aggregation.store.ReportDisk.Place;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.frame.FrameHead;
import org.highwater.wire.frame.ReplicatedFrame;
import org.jspecify.annotations.Nullable;

/**
 * The frames that a coordinator holds of one epoch: those of its own switches, and spare copies of
 * other coordinators'. They are kept packed, as they came. Those that have been saved may leave
 * memory, and still count as held. Used by one thread.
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
  private final ChunkPool pool;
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

  /** Those that are to be read back. */
  private final Queue<StoredFrame> wanted =
      new PriorityQueue<>(
          Comparator.comparing(frame -> requireNonNull(frame.place), Place.IN_ORDER));

  /** How many of the first {@link #framesToDecode} and {@link #spareFrames} need no saving. */
  private int ownSaved;

  private int sparesSaved;
  private Arena arena;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private int chunkUsed;
  private long bytes;
  private long ownBytes;
  private int version;

  public EpochReports(long epoch, ChunkPool pool) {
    this.epoch = epoch;
    this.pool = pool;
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
    return add(
        device,
        incarnation,
        certificate,
        head,
        message.remaining(),
        fromSwitch,
        frame -> put(frame, message));
  }

  /** For a frame that is on the disk, as a spare copy. */
  Outcome addSaved(ReplicatedFrame start, FrameHead head, Place place) {
    return add(
        start.device(),
        start.incarnation(),
        start.certificate(),
        head,
        place.length() - start.frame().position(),
        /* fromSwitch= */ false,
        frame -> {
          frame.place = place;
          return true;
        });
  }

  /**
   * @param keep gives the frame its bytes, if there is room
   */
  private Outcome add(
      int device,
      long incarnation,
      long certificate,
      FrameHead head,
      int length,
      boolean fromSwitch,
      Predicate<StoredFrame> keep) {
    Contribution from = contributionFor(device, incarnation, certificate);
    if (from == null || bytesByDevice.get(device) > MAX_SWITCH_BYTES) {
      return Outcome.NO_ROOM;
    }
    if (!from.lacks(head)) {
      return Outcome.REPEATED;
    }
    StoredFrame frame = new StoredFrame(from, certificate, head.sequence(), length);
    if (!keep.test(frame)) {
      return Outcome.NO_ROOM;
    }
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

  /** Puts the frame's bytes in memory, and returns false if there is no room. */
  boolean put(StoredFrame frame, ByteBuffer message) {
    if (chunk.capacity() - chunkUsed < frame.length()) {
      ByteBuffer next = arena.take();
      if (next == null) {
        return false;
      }
      chunk = next;
      chunkUsed = 0;
    }
    chunk.put(chunkUsed, message, message.position(), frame.length());
    frame.putAt(chunk, chunkUsed);
    chunkUsed += frame.length();
    return true;
  }

  /**
   * Whether these frames are all in memory. If not, they are read back, or else their contributions
   * are soon {@linkplain Contribution#isDamaged given up}.
   */
  public boolean fetch(List<StoredFrame> frames) {
    boolean hasAll = true;
    for (StoredFrame frame : frames) {
      hasAll &= frame.isInMemory();
      if (!frame.isInMemory() && !frame.isWanted && !frame.from().isDamaged()) {
        frame.isWanted = true;
        wanted.add(frame);
      }
    }
    return hasAll;
  }

  /** About so many bytes of the frames to read back, in their order on the disk. */
  List<StoredFrame> takeWanted(long mostBytes) {
    List<StoredFrame> frames = new ArrayList<>();
    for (long taken = 0; taken < mostBytes && !wanted.isEmpty(); ) {
      frames.add(wanted.remove());
      taken += frames.getLast().length();
    }
    return frames;
  }

  /** The {@link #framesToDecode} from the first that is only in memory on. Not a copy. */
  List<StoredFrame> unsavedOwn() {
    ownSaved = firstUnsaved(framesToDecode, ownSaved, _ -> true);
    return framesToDecode.subList(ownSaved, framesToDecode.size());
  }

  /** The same for the {@link #spareFrames}. */
  List<StoredFrame> unsavedSpares() {
    sparesSaved = firstUnsaved(spareFrames, sparesSaved, device -> !own.get(device));
    return spareFrames.subList(sparesSaved, spareFrames.size());
  }

  private static int firstUnsaved(List<StoredFrame> frames, int from, IntPredicate counts) {
    int first = from;
    while (first < frames.size()
        && !(frames.get(first).isOnlyInMemory()
            && counts.test(frames.get(first).from().device()))) {
      first++;
    }
    return first;
  }

  /** Gives its memory back, and forgets the runs that are not saved whole. Nobody may share it. */
  void leaveMemory() {
    for (List<StoredFrame> frames : List.of(ownFrames, spareFrames)) {
      forget(frames.stream().filter(StoredFrame::isOnlyInMemory).toList());
      frames.forEach(StoredFrame::leaveMemory);
    }
    arena.release();
    arena = new Arena(pool);
    chunk = ByteBuffer.allocate(0);
    chunkUsed = 0;
  }

  /** Lets go of its memory for good. A merge that shares it waits for nothing from the disk. */
  void release() {
    if (arena.isShared()) {
      forget(spareFrames.stream().filter(frame -> !frame.isInMemory()).toList());
      forget(ownFrames.stream().filter(frame -> !frame.isInMemory()).toList());
    }
    arena.release();
  }

  /** Forgets the runs of these frames, which can then be sent again. */
  void forget(List<StoredFrame> frames) {
    frames.forEach(frame -> forget(frame.from()));
  }

  private void forget(Contribution run) {
    int device = run.device();
    if (runs.getOrDefault(device, new ArrayList<>()).remove(run)) {
      // A merge may have been given it already.
      run.damaged = true;
      int length = run.frames().stream().mapToInt(StoredFrame::length).sum();
      bytesByDevice.addTo(device, -length);
      bytes -= length;
      ownBytes -= own.get(device) ? length : 0;
      excused.clear(device);
      review(device);
    }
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

  void takeOver(int device) {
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
      if (!spared.get(run.device()) && run.wasSentWith(certificates)) {
        forget(run);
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

  /** Holds the frames that are in memory. None of them leaves while it is retained. */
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
