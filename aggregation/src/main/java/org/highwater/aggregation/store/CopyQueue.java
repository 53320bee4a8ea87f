package org.highwater.aggregation.store;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.highwater.core.plan.Budgets;

/**
 * The frames of one epoch that a home is to copy to their switches' standbys. A spare copy saves a
 * switch from sending a frame again when its home is lost. So it is not needed for as much as the
 * switch can send again at once, which is all of a light switch's epoch and the end of most
 * others'. Those frames are held back, and most epochs are answered and dropped without them.
 *
 * <p>That rests on the switch being there, and on there being time to ask it. When either is in
 * doubt, {@link #copyAll} ends it. journal/lazy-spare-copies.md has the measurements.
 */
public final class CopyQueue {
  /**
   * The most of an epoch that is copied merely as a precaution. Two copies of it fill the default
   * link for the 750 ms before the cutoff, so more would come too late, and delay the merge.
   */
  static final long MAX_PRECAUTION_BYTES = 120_000_000;

  private static final class OfSwitch {
    final Deque<StoredFrame> heldBack = new ArrayDeque<>(8);
    int queuedBytes;
  }

  private final List<StoredFrame> frames = new ArrayList<>();
  private final Int2ObjectMap<OfSwitch> bySwitch = new Int2ObjectOpenHashMap<>();

  /** By switch, the bytes that it has sent of this epoch, and of the one before. */
  private final Int2IntOpenHashMap sentBytes = new Int2IntOpenHashMap();

  private Int2IntMap expectedBytes = new Int2IntOpenHashMap();
  private final BitSet switches = new BitSet();
  private boolean copiesAll;
  private long heldBackBytes;
  private long newcomersBytes;

  /** A busy switch's first frames are then copied as they come, and not in a burst at the close. */
  void expectAsMuchAs(CopyQueue earlier) {
    expectedBytes = earlier.sentBytes;
  }

  /**
   * @param epochBytes all that is held of the switch's epoch, however it came
   */
  void add(StoredFrame frame, int epochBytes) {
    int device = frame.from().device();
    switches.set(device);
    if (frame.from().isExcused()) {
      sentBytes.remove(device);
    } else {
      sentBytes.put(device, epochBytes);
    }
    // A switch that is new here may be a busy one.
    boolean isNew = !expectedBytes.containsKey(device);
    newcomersBytes += isNew ? frame.length() : 0;
    if (copiesAll || (isNew && newcomersBytes <= MAX_PRECAUTION_BYTES)) {
      frames.add(frame);
      return;
    }
    OfSwitch own = bySwitch.computeIfAbsent(device, _ -> new OfSwitch());
    own.heldBack.add(frame);
    heldBackBytes += frame.length();
    int sizeBytes = Math.max(epochBytes, expectedBytes.get(device));
    while (!own.heldBack.isEmpty() && own.queuedBytes < sizeBytes - resendableBytes(sizeBytes)) {
      own.queuedBytes += own.heldBack.element().length();
      heldBackBytes -= own.heldBack.element().length();
      frames.add(own.heldBack.remove());
    }
  }

  /**
   * What is left of one window of the pacer at the close of an epoch of this size. In recorded
   * fleets, up to half of a switch's epoch leaves in that window.
   */
  private static int resendableBytes(int epochBytes) {
    return Budgets.CLOSING_BYTES - epochBytes / 2;
  }

  /** Queues the frames that were held back, and holds back no more. */
  public void copyAll() {
    if (!copiesAll) {
      copiesAll = true;
      bySwitch.values().forEach(own -> frames.addAll(own.heldBack));
      bySwitch.clear();
      heldBackBytes = 0;
    }
  }

  /** Whether all that is held back could reach the standbys in time for the first answers. */
  public boolean isQuickToCopy() {
    return heldBackBytes <= MAX_PRECAUTION_BYTES;
  }

  public boolean copiesAll() {
    return copiesAll;
  }

  /** Those of which it has a frame, queued or held back. Not a copy. */
  public BitSet switches() {
    return switches;
  }

  /** It only grows. Not a copy. */
  public List<StoredFrame> frames() {
    return frames;
  }
}
