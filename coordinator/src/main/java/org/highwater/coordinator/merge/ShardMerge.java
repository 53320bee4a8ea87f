package org.highwater.coordinator.merge;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.highwater.coordinator.merge.EpochReports.Piece;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.frame.Block;

/**
 * Merges one shard of one epoch. It can work ahead on frames as they arrive; if those turn out to
 * include a switch that is no contributor, it starts over from the frames, without that switch.
 * Used by one thread at a time. A large shard is split by key into parts that run in parallel.
 */
public final class ShardMerge {
  /** How large a measurement's tables grew, so that the next epoch's can start at that size. */
  public record Size(int keys, int pairs) {
    static final Size UNKNOWN = new Size(0, 0);
  }

  /** A key as answers show it, and what was observed for it. */
  public record Observed(List<Object> key, long value) {}

  /**
   * The keys observed at {@code cutoff} or more, by falling value.
   *
   * @param cutoff above the one asked for, if that would have given too many
   */
  public record Top(long cutoff, List<Observed> keys) {}

  /** Frames whose cache misses are overlapped. */
  private static final int READ_AHEAD = 32;

  private final int shard;
  private final Map<Long, Measurement> measurements;
  private final Map<Long, Size> expected;
  private final long seed;
  private final Part[] parts;
  private final BitSet merged = new BitSet();
  private final BitSet damaged = new BitSet();
  private int cursor;
  private boolean filtered;
  private long reports;

  /**
   * @param seed secret
   */
  public ShardMerge(
      int shard,
      Map<Long, Measurement> measurements,
      Map<Long, Size> expected,
      int partCount,
      long seed) {
    this.shard = shard;
    this.measurements = measurements;
    this.expected = expected;
    this.seed = seed;
    parts = new Part[partCount];
  }

  public boolean covers(Set<Long> ids) {
    return measurements.keySet().containsAll(ids);
  }

  /** Works ahead, on whoever has reported. */
  public void advance(List<Piece> pieces) {
    if (parts[0] == null) {
      restart(Map.of());
    }
    mergeNew(pieces, null);
  }

  /**
   * Makes this the merge of exactly the given contributions, less any whose reports are damaged.
   *
   * @return those that it used
   */
  public List<Contribution> finish(List<Piece> pieces, List<Contribution> contributions) {
    BitSet wanted = new BitSet();
    contributions.forEach(contribution -> wanted.set(contribution.index()));
    Map<Long, Declared> levels = Map.of();
    while (true) {
      wanted.andNot(damaged);
      if (parts[0] == null || filtered || !isSubset(merged, wanted) || !levels.isEmpty()) {
        restart(levels);
      }
      filtered = true;
      mergeNew(pieces, wanted);
      if (wanted.intersects(damaged)) {
        levels = Map.of();
      } else if (isStale()) {
        levels = measurements.keySet().stream().collect(Collectors.toMap(id -> id, this::declared));
      } else {
        return contributions.stream().filter(each -> wanted.get(each.index())).toList();
      }
    }
  }

  private static boolean isSubset(BitSet some, BitSet all) {
    BitSet rest = (BitSet) some.clone();
    rest.andNot(all);
    return rest.isEmpty();
  }

  private boolean isStale() {
    return Arrays.stream(parts)
        .flatMap(part -> part.tallies.values().stream())
        .anyMatch(Tally::isStale);
  }

  private void restart(Map<Long, Declared> levels) {
    Arrays.fill(parts, null);
    Arrays.setAll(parts, part -> new Part(part, levels));
    merged.clear();
    cursor = 0;
  }

  private void mergeNew(List<Piece> pieces, BitSet wanted) {
    List<Piece> fresh = new ArrayList<>();
    for (Piece piece : pieces.subList(cursor, pieces.size())) {
      boolean concerned = ((piece.shards() & piece.frame().sections()) >>> shard & 1) != 0;
      if (concerned && (wanted == null || wanted.get(piece.from().index()))) {
        fresh.add(piece);
        merged.set(piece.from().index());
      }
    }
    cursor = pieces.size();
    if (parts.length == 1) {
      parts[0].merge(fresh);
    } else {
      Arrays.stream(parts).parallel().forEach(part -> part.merge(fresh));
    }
    damaged.or(parts[0].damaged);
    reports += parts[0].chunk.reports;
    parts[0].chunk.reports = 0;
  }

  public Declared declared(long measurement) {
    return parts[0].tallies.get(measurement).declared;
  }

  public Top top(long measurement, long cutoff, int mostKeys) {
    record Cell(KeyTable table, int cell) {}
    List<KeyTable> tables =
        Arrays.stream(parts).map(part -> part.tallies.get(measurement).keys).toList();
    LongArrayList values = new LongArrayList();
    List<Cell> cells = new ArrayList<>();
    for (KeyTable table : tables) {
      table.forEachFrom(
          cutoff,
          cell -> {
            values.add(table.number(cell));
            if (values.size() <= mostKeys) {
              cells.add(new Cell(table, cell));
            }
          });
    }
    if (values.size() > mostKeys) {
      values.unstableSort(null);
      return top(measurement, values.getLong(values.size() - mostKeys - 1) + 1, mostKeys);
    }
    return new Top(
        cutoff,
        cells.stream()
            .map(at -> new Observed(at.table().key(at.cell()), at.table().number(at.cell())))
            .sorted(Comparator.comparingLong(Observed::value).reversed())
            .toList());
  }

  public Map<Long, Size> sizes() {
    Map<Long, Size> sizes = new HashMap<>();
    for (Part part : parts) {
      if (part != null) {
        part.tallies.forEach(
            (id, tally) ->
                sizes.merge(
                    id,
                    new Size(tally.keys.size(), tally.pairs()),
                    (a, b) -> new Size(a.keys() + b.keys(), a.pairs() + b.pairs())));
      }
    }
    return sizes;
  }

  /** How many reports it has read, counting those that it read again. */
  public long reports() {
    return reports;
  }

  /** How many switches sent blocks that could not be read. */
  public int damaged() {
    return damaged.cardinality();
  }

  private final class Part {
    final Long2ObjectOpenHashMap<Tally> tallies = new Long2ObjectOpenHashMap<>();
    final Tally.Chunk chunk = new Tally.Chunk();
    final BitSet damaged = new BitSet();

    Part(int part, Map<Long, Declared> levels) {
      for (Measurement measurement : measurements.values()) {
        Size size = expected.getOrDefault(measurement.id(), Size.UNKNOWN);
        Tally tally = new Tally(measurement, size, seed, part, parts.length);
        Declared known = levels.get(measurement.id());
        if (known != null && known.level() > 0) {
          tally.declared.raiseLevel(known.level(), known.coarsestDevice());
        }
        tallies.put(measurement.id(), tally);
      }
    }

    void merge(List<Piece> pieces) {
      Block block = new Block();
      for (int i = 0; i < pieces.size(); i++) {
        if (i % READ_AHEAD == 0) {
          touch(pieces.subList(i, Math.min(i + READ_AHEAD, pieces.size())));
        }
        Piece piece = pieces.get(i);
        try {
          block.open(piece.frame(), shard);
          while (block.next()) {
            Tally tally = tallies.get(block.measurement());
            if (tally != null) {
              tally.add(block, piece.from().device(), chunk);
            }
          }
        } catch (BadFrameException e) {
          damaged.set(piece.from().index());
        }
      }
      tallies.values().forEach(tally -> tally.keys.settle());
    }

    private void touch(List<Piece> pieces) {
      for (Piece piece : pieces) {
        chunk.touched += piece.frame().touch(shard) + piece.from().device();
      }
    }
  }
}
