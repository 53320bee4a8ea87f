package org.highwater.aggregation.ingest;

import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.core.catalog.Placement;
import org.highwater.wire.frame.FrameHead;
import org.highwater.wire.tls.Identity;

/**
 * The frames that a coordinator takes between its start and its catching up, which lasts as long as
 * there is no majority. It cannot know yet who is enrolled or revoked, nor the time, so they wait
 * here, where nothing copies or merges them.
 *
 * <p>A certificate may hold no more than is still free, which is the dynamic threshold of Choudhury
 * and Hahne (1998). So a revoked one leaves at least half of the room to the others.
 */
final class UnjudgedFrames {
  /** About what the maps take for a frame that is alone in its epoch. */
  private static final int ENTRY_BYTES = 256;

  /** A sender can name any number of epochs. What it is not told of, it only sends again. */
  private static final int TOLD_EPOCHS = 64;

  /** Takes the frames that have been judged. */
  interface Keeper {
    void keep(Identity sender, long incarnation, byte[] frame);
  }

  private record Run(long incarnation, long epoch) {}

  private static final class Sent {
    /** Each by sequence number. */
    final Map<Run, NavigableMap<Integer, byte[]>> frames = new LinkedHashMap<>();

    long bytes;
  }

  private final Map<Identity, Sent> bySender = new LinkedHashMap<>();
  private long freeBytes;
  private boolean judged;

  UnjudgedFrames(ReportStore store) {
    // How many copies there will be is not known yet either.
    freeBytes = store.roomFor(1 + Placement.MAX_FAILURES);
  }

  /** From then on, frames go straight to the store. */
  boolean areJudged() {
    return judged;
  }

  boolean hasRoomFor(Identity sender) {
    Sent sent = bySender.get(sender);
    return (sent == null ? 0 : sent.bytes) < freeBytes;
  }

  /** Returns false, and keeps nothing, if that sender has no room left. */
  boolean add(Identity sender, long incarnation, FrameHead head, byte[] frame) {
    if (!hasRoomFor(sender)) {
      return false;
    }
    Sent sent = bySender.computeIfAbsent(sender, unused -> new Sent());
    Map<Integer, byte[]> ofRun =
        sent.frames.computeIfAbsent(new Run(incarnation, head.epoch()), unused -> new TreeMap<>());
    if (ofRun.putIfAbsent(head.sequence(), frame) == null) {
      sent.bytes += ENTRY_BYTES + frame.length;
      freeBytes -= ENTRY_BYTES + frame.length;
    }
    return true;
  }

  /** By epoch, the sequence numbers that it has of the last few minutes before that epoch. */
  Map<Long, BitSet> held(Identity sender, long incarnation, long lastEpoch) {
    Map<Long, BitSet> held = new TreeMap<>();
    Sent sent = bySender.get(sender);
    for (long epoch = lastEpoch - TOLD_EPOCHS; sent != null && epoch <= lastEpoch; epoch++) {
      Map<Integer, byte[]> ofRun = sent.frames.get(new Run(incarnation, epoch));
      if (ofRun != null) {
        BitSet sequences = new BitSet();
        ofRun.keySet().forEach(sequences::set);
        held.put(epoch, sequences);
      }
    }
    return held;
  }

  /** Hands on the frames of the welcome senders, and drops the others. */
  void judge(Predicate<Identity> welcome, Keeper keeper) {
    judged = true;
    for (Iterator<Map.Entry<Identity, Sent>> all = bySender.entrySet().iterator();
        all.hasNext();
        all.remove()) {
      Map.Entry<Identity, Sent> each = all.next();
      if (welcome.test(each.getKey())) {
        each.getValue()
            .frames
            .forEach(
                (run, frames) ->
                    frames
                        .values()
                        .forEach(frame -> keeper.keep(each.getKey(), run.incarnation(), frame)));
      }
    }
  }
}
