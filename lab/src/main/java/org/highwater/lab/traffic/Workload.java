package org.highwater.lab.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;

/**
 * The traffic of a whole network. A switch's records in an epoch depend on nothing but this value,
 * so an oracle can make them again later, in any order.
 *
 * @param load multiplies the profile's record rates
 * @param startEpoch the network is idle before this
 */
public record Workload(
    Profile profile, long seed, int switches, double load, long startEpoch, List<Event> events) {
  public Workload {
    if (switches < 1 || switches > AddressPlan.MAX_SWITCHES) {
      throw new IllegalArgumentException("switches must be 1 to " + AddressPlan.MAX_SWITCHES);
    }
    if (!(load > 0 && load <= 10)) {
      throw new IllegalArgumentException("load must be above 0 and at most 10");
    }
    events = List.copyOf(events);
  }

  public static Workload of(Profile profile, long seed) {
    return new Workload(profile, seed, profile.switches(), 1, 0, List.of());
  }

  /** Reads what {@link #toString} writes: {@code wide,seed=7,switches=200,flood=359812345+12}. */
  public static Workload parse(String spec) {
    String[] parts = spec.split(",", -1);
    Workload workload = of(Profile.named(parts[0]), 0);
    for (int i = 1; i < parts.length; i++) {
      String[] pair = parts[i].split("=", 2);
      String value = pair.length == 2 ? pair[1] : "";
      try {
        workload =
            switch (pair[0]) {
              case "seed" -> workload.withSeed(Long.parseLong(value));
              case "switches" -> workload.withSwitches(Integer.parseInt(value));
              case "load" -> workload.withLoad(Double.parseDouble(value));
              case "start" -> workload.withStartEpoch(Long.parseLong(value));
              default -> workload.with(Event.parse(pair[0], value));
            };
      } catch (NumberFormatException e) {
        throw new IllegalArgumentException("not a number in the workload's " + parts[i], e);
      }
    }
    return workload;
  }

  public Workload withSeed(long other) {
    return new Workload(profile, other, switches, load, startEpoch, events);
  }

  public Workload withSwitches(int other) {
    return new Workload(profile, seed, other, load, startEpoch, events);
  }

  public Workload withLoad(double other) {
    return new Workload(profile, seed, switches, other, startEpoch, events);
  }

  public Workload withStartEpoch(long other) {
    return new Workload(profile, seed, switches, load, other, events);
  }

  public Workload with(Event event) {
    List<Event> more = new ArrayList<>(events);
    more.add(event);
    return new Workload(profile, seed, switches, load, startEpoch, more);
  }

  /**
   * What a switch sees of its endless traffic, from {@link #startEpoch} until it is told to skip
   * ahead.
   */
  public RecordSource source(int id) {
    return input(id, startEpoch, Long.MAX_VALUE);
  }

  /** What a switch sees of its traffic in the given epochs: all of it, or its router's samples. */
  public RecordSource input(int id, long firstEpoch, long lastEpoch) {
    RecordSource traffic = source(id, firstEpoch, lastEpoch);
    return profile.samplingRate() == 1
        ? traffic
        : new SampledSource(traffic, profile.samplingRate(), HashRandom.of(seed, id, firstEpoch));
  }

  /** A switch's traffic in the given epochs, both included. */
  public RecordSource source(int id, long firstEpoch, long lastEpoch) {
    if (id < 0 || id >= switches) {
      throw new IllegalArgumentException("the workload " + this + " has no switch " + id);
    }
    return new GeneratedSource(this, id, Math.max(firstEpoch, startEpoch), lastEpoch);
  }

  /** The records that events add to a switch's epoch. */
  public List<PlantedRecord> planted(int id, long epoch) {
    return epoch < startEpoch ? List.of() : EventRecords.at(this, id, epoch);
  }

  /** How many records a switch has in an epoch, apart from the planted ones. */
  public long records(int id, long epoch) {
    return epoch < startEpoch ? 0 : TrafficPhase.at(this, epoch).records(id, epoch);
  }

  /** The packets that a switch's {@link #records} hold on average. */
  public double expectedPackets(int id, long epoch) {
    return records(id, epoch)
        * Services.packetsPerRecord(TrafficPhase.at(this, epoch).profileAt(id));
  }

  /** The whole network's records in an average epoch without events. */
  public double nominalRecords() {
    int busy = TrafficPhase.busySwitches(this);
    double perSecond =
        (double) (switches - busy) * profile.meanRecordsPerSecond()
            + (double) busy * profile.busyRecordsPerSecond();
    return perSecond * load * Epochs.LENGTH_MS / 1000;
  }

  /** The whole network's bytes in an average epoch without events. */
  public double nominalBytes() {
    return nominalRecords() * meanOverRecords(Services::bytesPerRecord);
  }

  /** The mean of a figure that differs between the busy switches' records and the others'. */
  public double meanOverRecords(ToDoubleFunction<Profile> figure) {
    double busy = (double) TrafficPhase.busySwitches(this) * profile.busyRecordsPerSecond();
    double busyShare = busy * load * Epochs.LENGTH_MS / 1000 / nominalRecords();
    double usual = figure.applyAsDouble(profile);
    return usual + busyShare * (figure.applyAsDouble(profile.ofBusySwitches()) - usual);
  }

  /** Has no spaces, so that it can go on a command line. */
  @Override
  public String toString() {
    StringBuilder spec = new StringBuilder().append(profile).append(",seed=").append(seed);
    if (switches != profile.switches()) {
      spec.append(",switches=").append(switches);
    }
    if (load != 1) {
      spec.append(",load=").append(load);
    }
    if (startEpoch != 0) {
      spec.append(",start=").append(startEpoch);
    }
    for (Event event : events) {
      spec.append(',').append(event);
    }
    return spec.toString();
  }
}
