package org.highwater.coordinator.merge;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.highwater.coordinator.merge.EpochReports.Piece;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.frame.Block;

/**
 * Deals one shard's frames to as many threads as they are worth. Each lane has a {@link Reading} of
 * its own for each measurement, so they share nothing that changes.
 */
final class Lanes {
  /** About 10 ms of reading. */
  private static final int BYTES_WORTH_A_LANE = 3 << 20;

  /** Frames that a lane takes at a time, and whose cache misses it overlaps. */
  private static final int BATCH = 32;

  /** What is done with each block. */
  interface Pass {
    void take(Search search, Reading reading, Block block, int device);
  }

  private final int shard;
  private final Long2ObjectOpenHashMap<Search> searches = new Long2ObjectOpenHashMap<>();
  private final int threads;
  private final long seed;
  private final List<Lane> lanes = new ArrayList<>();
  private final BitSet damaged = new BitSet();

  Lanes(int shard, Collection<Search> searches, int threads, long seed) {
    this.shard = shard;
    searches.forEach(search -> this.searches.put(search.measurement.id(), search));
    this.threads = threads;
    this.seed = seed;
    lanes.add(new Lane());
  }

  static long bytes(List<Piece> pieces, int shard) {
    return pieces.stream().mapToLong(piece -> piece.frame().sectionBytes(shard)).sum();
  }

  /**
   * @param pieces each has a section for the shard
   */
  void run(List<Piece> pieces, Pass pass) {
    int width =
        threads == 1 ? 1 : (int) Math.min(threads, 1 + bytes(pieces, shard) / BYTES_WORTH_A_LANE);
    while (lanes.size() < width) {
      lanes.add(new Lane());
    }
    AtomicInteger dealt = new AtomicInteger();
    if (width == 1) {
      lanes.get(0).run(pieces, dealt, pass);
    } else {
      lanes.subList(0, width).parallelStream().forEach(lane -> lane.run(pieces, dealt, pass));
    }
    lanes.forEach(lane -> damaged.or(lane.damaged));
  }

  /** The contributions with a block that could not be read. Not a copy. */
  BitSet damaged() {
    return damaged;
  }

  private final class Lane {
    final int index = lanes.size();
    final BitSet damaged = new BitSet();

    /** Keeps the reads that warm the cache from being optimised away. */
    @SuppressWarnings("UnusedVariable")
    long touched;

    Lane() {
      searches.values().forEach(each -> each.readings.add(new Reading(each.measurement, seed)));
    }

    void run(List<Piece> pieces, AtomicInteger dealt, Pass pass) {
      Block block = new Block();
      for (int from = dealt.getAndAdd(BATCH); from < pieces.size(); from = dealt.getAndAdd(BATCH)) {
        int to = Math.min(from + BATCH, pieces.size());
        for (int i = from; i < to; i++) {
          touched += pieces.get(i).frame().touch(shard) + pieces.get(i).from().device();
        }
        for (int i = from; i < to; i++) {
          read(pieces.get(i), block, pass);
        }
      }
    }

    private void read(Piece piece, Block block, Pass pass) {
      try {
        block.open(piece.frame(), shard);
        while (block.next()) {
          Search search = searches.get(block.measurement());
          if (search != null) {
            pass.take(search, search.readings.get(index), block, piece.from().device());
          }
        }
      } catch (BadFrameException e) {
        damaged.set(piece.from().index());
      }
    }
  }
}
