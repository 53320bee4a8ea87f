package org.highwater.lab.traffic;

import java.util.AbstractList;
import java.util.List;
import org.highwater.core.flow.Header;
import org.highwater.core.time.Epochs;

/**
 * A UDP flood with random ports, spread over one /22, through three switches in four. On 4,000
 * switches it has 14 billion packets a second from 400,000 sources, and a smaller network gets its
 * share of both.
 *
 * <p>No machine can generate so many single packets. So each switch gets as many records as the
 * profile's mean switch has, up to 50,000 a second, and a record is a train with one pair of ports.
 */
public final class Botnet {
  public static final String VICTIM = "198.19.64.0/22";
  public static final int EPOCHS = 8;

  private static final double PACKETS_PER_SECOND = 14e9;
  private static final int SOURCES = 400_000;
  private static final int ENTRY_POINTS = 3_000;
  private static final int SOURCES_PER_SWITCH = Math.ceilDiv(SOURCES, ENTRY_POINTS);
  private static final int MOST_RECORDS_PER_SECOND = 50_000;
  private static final int PACKET_BYTES = 64;
  private static final int FIRST_VICTIM = EventRecords.address("198.19.64.0");

  /** The sources are scattered over the /4 that begins here. */
  private static final int FIRST_SOURCE = EventRecords.address("208.0.0.0");

  private Botnet() {}

  /** The packets that reach the victim in an epoch. */
  public static double packets(Workload workload) {
    return 0.75 * workload.switches() * packetsPerSwitch(workload);
  }

  private static double packetsPerSwitch(Workload workload) {
    return PACKETS_PER_SECOND / ENTRY_POINTS * workload.load() * Epochs.LENGTH_MS / 1000;
  }

  /**
   * The given records and then the flood's, which are made when they are read, as they are many.
   */
  static List<PlantedRecord> after(
      List<PlantedRecord> others, Workload workload, int id, long epoch) {
    if (!TrafficPhase.at(workload, epoch).carriesAttack(id)) {
      return others;
    }
    int perSecond = Math.min(MOST_RECORDS_PER_SECOND, workload.profile().meanRecordsPerSecond());
    int trains = (int) Math.ceil(perSecond * workload.load() * Epochs.LENGTH_MS / 1000);
    long packets = Math.round(packetsPerSwitch(workload) / trains);
    long seed = HashRandom.of(workload.seed(), id, epoch);
    return new AbstractList<>() {
      @Override
      public int size() {
        return others.size() + trains;
      }

      @Override
      public PlantedRecord get(int index) {
        int train = index - others.size();
        return train < 0
            ? others.get(index)
            : train(
                id * SOURCES_PER_SWITCH + train % SOURCES_PER_SWITCH,
                HashRandom.of(seed, train),
                packets);
      }
    };
  }

  private static PlantedRecord train(int bot, long draw, long packets) {
    int source = FIRST_SOURCE + (bot * 0x9E3779B1 & 0x0fff_ffff);
    int victim = FIRST_VICTIM + (int) (draw >>> 54);
    long header = Header.of(false, (int) draw & 0xffff, (int) draw >>> 16, Services.UDP, 0);
    return new PlantedRecord(source, victim, header, packets, packets * PACKET_BYTES);
  }
}
