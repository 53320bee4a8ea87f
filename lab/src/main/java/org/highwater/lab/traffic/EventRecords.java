package org.highwater.lab.traffic;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.Header;

/**
 * The records that events add at one switch in one epoch.
 *
 * <p>Attacks are laid out over 4,000 <i>virtual entry points</i>, one for each switch of the full
 * network, of which 3,000 are used. A smaller network divides those over its switches, so that the
 * totals stay the same.
 */
public final class EventRecords {
  public static final String FLOOD_VICTIM = "203.0.113.0/24";
  public static final String FLOOD_SCANNER = "198.51.100.66";
  public static final String EVEN_VICTIM = "198.19.16.0/24";
  public static final String PROPORTIONAL_VICTIM = "198.19.32.0/24";
  public static final String SCANNER = "198.18.0.16";

  /** Decoys are the next addresses or networks after the real attack's. */
  public static final int DECOYS = 3;

  private static final int ENTRY_POINTS = 4_000;
  private static final int ATTACK_ENTRY_POINTS = 3_000;
  private static final int MARKER_VICTIM = address("198.19.1.0");
  private static final int MARKER_SCANNER = address("198.18.0.1");
  private static final int BOTS = address("198.18.64.0");
  private static final int SCANNED = address("198.19.128.0");
  private static final long REFLECTED_DNS = Header.of(false, 53, 40_000, Services.UDP, 0);
  private static final long DOWNLOAD = Header.of(false, 443, 40_001, Services.TCP, 0x10);
  private static final long SYN = Header.of(false, 40_002, 23, Services.TCP, 0x02);

  private final Workload workload;
  private final int id;
  private final long epoch;
  private final List<PlantedRecord> records = new ArrayList<>();
  private boolean hasBotnet;

  private EventRecords(Workload workload, int id, long epoch) {
    this.workload = workload;
    this.id = id;
    this.epoch = epoch;
  }

  /** The threshold, in bytes, that the even attack passes by half: 1% of the usual traffic. */
  public static double evenThreshold(Workload workload) {
    return Math.rint(workload.nominalBytes() / 100);
  }

  static List<PlantedRecord> at(Workload workload, int id, long epoch) {
    EventRecords planting = new EventRecords(workload, id, epoch);
    for (Event event : workload.events()) {
      if (event.isActiveIn(epoch)) {
        planting.plant(event.kind());
      }
    }
    return planting.hasBotnet
        ? Botnet.after(planting.records, workload, id, epoch)
        : planting.records;
  }

  private void plant(Event.Kind kind) {
    switch (kind) {
      case MARKERS -> markers();
      case FLOOD -> {
        flood(address(FLOOD_VICTIM), 5 * evenThreshold(workload));
        scan(address(FLOOD_SCANNER), 6_000);
      }
      case SPREAD_EVEN -> {
        for (int i = 0; i <= DECOYS; i++) {
          flood(address(EVEN_VICTIM) + (i << 8), (i == 0 ? 1.5 : 0.88) * evenThreshold(workload));
        }
      }
      case SPREAD_PROPORTIONAL -> proportional();
      case SPREAD_SCAN -> {
        // Just below the band of "over 2,000 destinations", which is wider on full links.
        int ofDecoy = workload.profile().hasFullLinks() ? 980 : 1_470;
        for (int i = 0; i <= DECOYS; i++) {
          scan(address(SCANNER) + i, i == 0 ? ATTACK_ENTRY_POINTS : ofDecoy);
        }
      }
      case BOTNET -> hasBotnet = true;
      case STORM_UP, STORM_DOWN, STORM_TENFOLD -> {}
    }
  }

  /**
   * A /24 and a scanner that enter at every switch. From epoch to epoch they go from under half to
   * over one and a half times the example queries' thresholds, so that an answer for the wrong
   * epoch shows. Each scanned pair enters at two switches, so that double counting shows.
   */
  private void markers() {
    double level = 0.45 + 0.2 * (epoch * 3 % 7);
    double bytes = level * evenThreshold(workload) / workload.switches();
    send(BOTS + (id & 0x3fff), MARKER_VICTIM + 1, DOWNLOAD, bytes);
    int destinations = (int) (level * 2_000);
    for (int entryPoint = id; entryPoint < 2 * destinations; entryPoint += workload.switches()) {
      records.add(new PlantedRecord(MARKER_SCANNER, SCANNED + entryPoint / 2, SYN, 1, 60));
    }
  }

  private void flood(int victim, double bytes) {
    TrafficPhase phase = TrafficPhase.at(workload, epoch);
    for (int entryPoint = id; entryPoint < ENTRY_POINTS; entryPoint += workload.switches()) {
      for (int part = 0; part < 4 && phase.carriesAttack(entryPoint); part++) {
        int bot = entryPoint * 4 + part;
        send(BOTS + bot, victim + 1 + bot % 250, REFLECTED_DNS, bytes / ATTACK_ENTRY_POINTS / 4);
      }
    }
  }

  private void proportional() {
    TrafficPhase phase = TrafficPhase.at(workload, epoch);
    if (!phase.carriesAttack(id)) {
      return;
    }
    double own = workload.records(id, epoch) * Services.bytesPerRecord(phase.profileAt(id));
    for (int i = 0; i <= DECOYS; i++) {
      for (int part = 0; part < 4; part++) {
        int bot = id * 4 + part & 0x3fff;
        int victim = address(PROPORTIONAL_VICTIM) + (i << 8) + 1 + bot % 250;
        send(BOTS + bot, victim, REFLECTED_DNS, own * (i == 0 ? 0.0005 : 0.0002) / 4);
      }
    }
  }

  /** About this many destinations, and exactly so if it is a multiple of 3,000. */
  private void scan(int scanner, int destinations) {
    TrafficPhase phase = TrafficPhase.at(workload, epoch);
    int entryPoints = destinations * ENTRY_POINTS / ATTACK_ENTRY_POINTS;
    for (int entryPoint = id; entryPoint < entryPoints; entryPoint += workload.switches()) {
      if (phase.carriesAttack(entryPoint % ENTRY_POINTS)) {
        records.add(new PlantedRecord(scanner, SCANNED + entryPoint, SYN, 1, 60));
      }
    }
  }

  private void send(int src, int dst, long header, double bytes) {
    long whole = Math.max(60, Math.round(bytes));
    records.add(new PlantedRecord(src, dst, header, (whole + 1_399) / 1_400, whole));
  }

  static int address(String text) {
    int address = 0;
    for (String octet : text.replace("/24", "").split("\\.")) {
      address = address << 8 | Integer.parseInt(octet);
    }
    return address;
  }
}
