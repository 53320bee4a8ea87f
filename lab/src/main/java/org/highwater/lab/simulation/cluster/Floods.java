package org.highwater.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.Hashing;
import org.highwater.core.time.Epochs;
import org.highwater.lab.simulation.cluster.Traffic.Flow;

/**
 * The traffic that tests early notices. In each epoch a flood of ten times the threshold begins at
 * a random moment, in turn at all switches and at one. Three decoys have in each epoch exactly the
 * most that may get no notice, so any traffic that counts twice or in another epoch shows.
 */
public final class Floods {

  /** Of {@link Question#FLOODED}, whose epsilon is 0.1. */
  static final long THRESHOLD = 6_000_000_000L;

  public static final long PASS_MARK = THRESHOLD / 10 * 11;

  private static final int FLOOD_MS = 2_500;
  private static final int RECORD_MS = 50;
  private static final long DECOYS = 0xc633_6400L;
  private static final long VICTIMS = 0xcb00_0000L;

  private final long seed;
  private final int switches;

  Floods(long seed, int switches) {
    this.seed = seed;
    this.switches = switches;
  }

  /** Of the flood that begins in this epoch. */
  public long startMs(long epoch) {
    return Epochs.startMs(epoch) + Math.floorMod(Hashing.mix(seed, epoch), Epochs.LENGTH_MS);
  }

  public static long victimOf(long epoch) {
    return VICTIMS + (epoch & 0xffff);
  }

  /** In no order. */
  List<Flow> flows(int device, long epoch) {
    List<Flow> flows = new ArrayList<>();
    for (long began = epoch - 1; began <= epoch; began++) {
      long bytes = 10 * THRESHOLD * FLOOD_MS / Epochs.LENGTH_MS;
      if (began % 2 == 0) {
        add(victimOf(began), startMs(began), FLOOD_MS, bytes / switches, flows);
      } else if (began % switches == device) {
        add(victimOf(began), startMs(began), FLOOD_MS, bytes, flows);
      }
    }
    long startMs = Epochs.startMs(epoch);
    add(DECOYS + 1, startMs, Epochs.LENGTH_MS, PASS_MARK / switches, flows);
    // This one comes on both sides of every second close.
    add(DECOYS + 2, startMs + (epoch % 2) * 4_500, 500, PASS_MARK / switches, flows);
    if (device == 0) {
      add(DECOYS + 3, startMs, 1_000, PASS_MARK, flows);
    }
    flows.removeIf(flow -> Epochs.at(flow.timeMs()) != epoch);
    return flows;
  }

  /** Each record is stamped with the end of the time that it covers. */
  private static void add(long destination, long fromMs, int forMs, long bytes, List<Flow> flows) {
    int each = (int) (bytes * RECORD_MS / forMs);
    for (long ms = RECORD_MS - 1; ms < forMs; ms += RECORD_MS) {
      flows.add(
          new Flow(fromMs + ms, 0x0a00_0100L, destination, 53, false, 1 + each / 1_000, each));
    }
  }
}
