package org.highwater.aggregation.publish;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.aggregation.store.Contribution;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.aggregation.store.ReportStore;
import org.highwater.wire.codec.SwitchSets;
import org.highwater.wire.message.Gap;
import org.highwater.wire.message.Holding;

/**
 * Which coordinator has which switches whole, for each closed epoch. Every coordinator tells all
 * the others when that changes, so any of them can start a merge at once.
 */
public final class ReportLocations {
  /**
   * A heartbeat takes no further epoch beyond this size. One epoch is at most 400 kB, whatever the
   * fleet, and about ten of 20,000 switches fit.
   */
  private static final int BYTES_PER_HEARTBEAT = 1 << 16;

  /** An epoch that would be large on so many aggregators is large on any more. */
  private static final int USUAL_AGGREGATORS = 5;

  /** About 20 kB. */
  private static final int GAPS_PER_HOLDING = 1_000;

  /** The ten minutes for which a waiting report holds its epoch. Each takes up to 131 kB. */
  private static final int MAX_UNIONS = 120;

  private record Union(List<String> coordinators, BitSet whole) {}

  private record Held(BitSet whole, BitSet own) {
    static Held of(Holding holding) {
      return new Held(SwitchSets.read(holding.getWhole()), SwitchSets.read(holding.getOwn()));
    }

    /** A new set. */
    BitSet atHome() {
      BitSet both = (BitSet) whole.clone();
      both.and(own);
      return both;
    }
  }

  private final ReportStore store;
  private final long soloBytes;
  private long largeBytes;

  /** As they came, since a bit set is as long as its highest id. */
  private final NavigableMap<Long, Map<String, Holding>> epochs = new TreeMap<>();

  /**
   * By epoch and coordinator, for the newest two, which are asked about at every tick of a close.
   */
  private final NavigableMap<Long, Map<String, BitSet>> wholeAsRead = new TreeMap<>();

  /**
   * By older epoch, what was last asked for. Every unfinished epoch is asked about at every tick,
   * and its holdings seldom change.
   */
  private final NavigableMap<Long, Union> unions = new TreeMap<>();

  /** By epoch, the version of this node's holding that the peers were last sent. */
  private final Map<Long, Integer> announced = new TreeMap<>();

  /** By epoch, how many of its gaps the peers have been told. */
  private final Map<Long, Integer> gapsTold = new HashMap<>();

  /**
   * @param soloBytes the most that this node can merge alone
   */
  public ReportLocations(ReportStore store, long soloBytes) {
    this.soloBytes = soloBytes;
    largeBytes = soloBytes;
    this.store = store;
  }

  /**
   * Spreading an epoch over more aggregators leaves each one's last resort fewer of its switches.
   */
  public void setAggregators(int count) {
    largeBytes = soloBytes * USUAL_AGGREGATORS / Math.max(USUAL_AGGREGATORS, count);
  }

  /**
   * What this node has not yet announced of the epochs before the current one, as far as it fits
   * one heartbeat. The newest epoch goes first, and then the oldest, as they are merged.
   */
  public List<Holding> takeChanges(long currentEpoch) {
    List<Holding> changes = new ArrayList<>();
    for (long epoch : List.copyOf(announced.keySet())) {
      if (!store.epochs().containsKey(epoch)) {
        announced.remove(epoch);
        gapsTold.remove(epoch);
        changes.add(Holding.newBuilder().setEpoch(epoch).build());
      }
    }
    EpochReports newest = store.epochs().get(currentEpoch - 1);
    int bytes = newest == null ? 0 : announce(newest, changes);
    for (EpochReports held : store.epochs().headMap(currentEpoch - 1, false).values()) {
      if (bytes >= BYTES_PER_HEARTBEAT) {
        break;
      }
      bytes += announce(held, changes);
    }
    return changes;
  }

  /** Returns the bytes that it added. */
  private int announce(EpochReports held, List<Holding> changes) {
    Integer before = announced.put(held.epoch(), held.version());
    if (before != null && before == held.version()) {
      return 0;
    }
    Holding holding =
        Holding.newBuilder()
            .setEpoch(held.epoch())
            .setWhole(SwitchSets.write(held.whole()))
            .setOwn(SwitchSets.write(held.own()))
            .setExcused(SwitchSets.write(held.excused()))
            .setLarge(held.ownBytes() > largeBytes)
            .setCostlyToCopy(!held.isLight())
            .addAllGaps(takeGaps(held))
            .build();
    changes.add(holding);
    return holding.getSerializedSize();
  }

  /** If more are left than fit, the epoch is announced again. */
  private List<Gap> takeGaps(EpochReports held) {
    List<Contribution> all = held.sealedWithGaps();
    List<Gap> gaps = new ArrayList<>();
    int next = gapsTold.getOrDefault(held.epoch(), 0);
    for (; next < all.size() && gaps.size() < GAPS_PER_HOLDING; next++) {
      Contribution run = all.get(next);
      if (run.gapEnd() > 0) {
        Gap.Builder gap = Gap.newBuilder().setDevice(run.device()).setBelow(run.gapEnd());
        gaps.add(gap.setIncarnation(run.incarnation()).build());
      }
    }
    gapsTold.put(held.epoch(), next);
    if (next < all.size()) {
      announced.put(held.epoch(), -1);
    }
    return gaps;
  }

  /** A peer may have missed some of the changes. */
  public void announceAgain() {
    announced.replaceAll((epoch, version) -> -1);
    gapsTold.clear();
  }

  public void onHolding(String coordinator, Holding holding) {
    epochs.computeIfAbsent(holding.getEpoch(), epoch -> new HashMap<>()).put(coordinator, holding);
    wholeAsRead.computeIfAbsent(holding.getEpoch(), _ -> new HashMap<>()).remove(coordinator);
    wholeAsRead.headMap(wholeAsRead.lastKey() - 1).clear();
    unions.remove(holding.getEpoch());
  }

  /** That coordinator has restarted, and holds nothing. */
  public void forget(String coordinator) {
    epochs.values().forEach(byCoordinator -> byCoordinator.remove(coordinator));
    wholeAsRead.values().forEach(byCoordinator -> byCoordinator.remove(coordinator));
    unions.clear();
  }

  public void forgetBefore(long epoch) {
    epochs.headMap(epoch).clear();
    wholeAsRead.headMap(epoch).clear();
    unions.headMap(epoch).clear();
  }

  /** The epochs that some coordinator has told of, in order. Not a copy. */
  Set<Long> epochs() {
    return epochs.keySet();
  }

  /** A new set of the switches that at least one of these coordinators has whole. */
  public BitSet whole(long epoch, List<String> coordinators) {
    if (wholeAsRead.containsKey(epoch)) {
      return readWhole(epoch, coordinators);
    }
    Union union = unions.get(epoch);
    if (union == null || !union.coordinators().equals(coordinators)) {
      union = new Union(List.copyOf(coordinators), readWhole(epoch, coordinators));
      unions.put(epoch, union);
      if (unions.size() > MAX_UNIONS) {
        unions.pollFirstEntry();
      }
    }
    return (BitSet) union.whole().clone();
  }

  private BitSet readWhole(long epoch, List<String> coordinators) {
    BitSet whole = new BitSet();
    Map<String, BitSet> read = wholeAsRead.getOrDefault(epoch, new HashMap<>());
    for (String each : coordinators) {
      whole.or(read.computeIfAbsent(each, _ -> SwitchSets.read(heldBy(each, epoch).getWhole())));
    }
    return whole;
  }

  /**
   * Whether some coordinator has more of the epoch than it could merge alone. Such an epoch's merge
   * needs all the processors, so anything that is tried beside it only makes it late.
   */
  boolean isLarge(long epoch) {
    return epochs.getOrDefault(epoch, Map.of()).values().stream().anyMatch(Holding::getLarge);
  }

  /**
   * The same for this node alone, which it can tell of the open epoch too.
   *
   * @param part of the epoch's bytes, which are taken to have come so far
   */
  boolean isLargeHere(long epoch, double part) {
    EpochReports held = store.epochs().get(epoch);
    return held != null && held.ownBytes() > part * largeBytes;
  }

  /** Whether one of these has so much of the epoch that copying it would slow the merge. */
  boolean isCostlyToCopy(long epoch, List<String> coordinators) {
    return coordinators.stream().anyMatch(each -> heldBy(each, epoch).getCostlyToCopy());
  }

  /** A new set of the switches that are whole at this home of theirs, and at none of the others. */
  BitSet onlyAt(long epoch, String home, List<String> others) {
    BitSet switches = Held.of(heldBy(home, epoch)).atHome();
    switches.andNot(readWhole(epoch, others));
    return switches;
  }

  long bytesHere(long epoch) {
    EpochReports held = store.epochs().get(epoch);
    return held == null ? 0 : held.bytes();
  }

  /** The switches that are known never to contribute to the epoch. */
  BitSet excused(long epoch) {
    BitSet excused = new BitSet();
    epochs
        .getOrDefault(epoch, Map.of())
        .values()
        .forEach(held -> excused.or(SwitchSets.read(held.getExcused())));
    return excused;
  }

  /**
   * Gives each of these switches to exactly one of the coordinators that have it whole. That is its
   * home if possible, which has decoded it, and otherwise the holder with the least to decode.
   */
  List<BitSet> assign(long epoch, List<String> coordinators, BitSet switches) {
    BitSet left = (BitSet) switches.clone();
    List<Held> all = coordinators.stream().map(each -> Held.of(heldBy(each, epoch))).toList();
    List<BitSet> shares = all.stream().map(Held::atHome).toList();
    for (BitSet share : shares) {
      share.and(left);
      left.andNot(share);
    }
    int[] spares = new int[all.size()];
    for (int id = left.nextSetBit(0); id >= 0; id = left.nextSetBit(id + 1)) {
      int best = -1;
      for (int i = 0; i < all.size(); i++) {
        if (all.get(i).whole().get(id) && (best < 0 || spares[i] < spares[best])) {
          best = i;
        }
      }
      shares.get(best).set(id);
      spares[best]++;
    }
    return shares;
  }

  /**
   * The same for an epoch whose rows are gone, so that each holder must decode its share anew. The
   * merge waits for the largest share, so a home passes what it has beyond an even one to holders
   * of copies that have less.
   */
  List<BitSet> assignEvenly(long epoch, List<String> coordinators, BitSet switches) {
    List<BitSet> shares = assign(epoch, coordinators, switches);
    List<BitSet> whole =
        coordinators.stream().map(each -> readWhole(epoch, List.of(each))).toList();
    int[] sizes = shares.stream().mapToInt(BitSet::cardinality).toArray();
    int even = Math.ceilDiv(switches.cardinality(), Math.max(1, coordinators.size()));
    for (int from = 0; from < sizes.length; from++) {
      BitSet share = shares.get(from);
      for (int id = share.nextSetBit(0);
          id >= 0 && sizes[from] > even;
          id = share.nextSetBit(id + 1)) {
        int to = from;
        for (int i = 0; i < sizes.length; i++) {
          // One that has no share has just returned, and is slow.
          if (whole.get(i).get(id) && sizes[i] > 0 && sizes[i] < Math.min(even, sizes[to])) {
            to = i;
          }
        }
        share.clear(id);
        sizes[from]--;
        shares.get(to).set(id);
        sizes[to]++;
      }
    }
    return shares;
  }

  private Holding heldBy(String coordinator, long epoch) {
    return epochs
        .getOrDefault(epoch, Map.of())
        .getOrDefault(coordinator, Holding.getDefaultInstance());
  }
}
