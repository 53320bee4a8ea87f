package org.highwater.lab.traffic;

import java.util.List;
import java.util.Locale;

/** The networks that the lab can imitate. See docs/reference/workloads.md. */
public enum Profile {
  DEMO(16, 2_000, 0, 5, 1),
  WIDE(4_000, 2_000, 200_000, 5, 1_000),
  DENSE(8, 12_000_000, 0, 60, 1),
  KESTREL(4_000, 50_000, 0, 5, 1),
  GROWTH(20_000, 2_000, 0, 5, 500),
  BACKBONE(12, 20_000, 0, 5, 3),
  CARRIER(4_000, 50_000, 12_000_000, 5, 1),
  FULL(4_000, 12_000_000, 0, 60, 1),
  SAMPLED(1_000, 10_000, 0, 5, 250);

  private static final int SAMPLED_ONE_IN = 4_096;

  /** Gives the mean router 4.1 million packets a second, and so 1,000 samples. */
  private static final int SAMPLED_TRAIN_FACTOR = 70;

  private final int switches;
  private final int meanRecordsPerSecond;
  private final int busyRecordsPerSecond;
  private final int recordsPerPair;
  private final int switchesPerProcess;

  Profile(int switches, int mean, int busy, int recordsPerPair, int switchesPerProcess) {
    this.switches = switches;
    this.meanRecordsPerSecond = mean;
    this.busyRecordsPerSecond = busy;
    this.recordsPerPair = recordsPerPair;
    this.switchesPerProcess = switchesPerProcess;
  }

  public static Profile named(String name) {
    for (Profile profile : values()) {
      if (profile.toString().equals(name)) {
        return profile;
      }
    }
    throw new IllegalArgumentException(
        "no profile \"" + name + "\": choose one of " + List.of(values()));
  }

  public int switches() {
    return switches;
  }

  public int switchesPerProcess() {
    return switchesPerProcess;
  }

  /** Records at one switch in an epoch for each distinct address pair among them. */
  public int recordsPerPair() {
    return recordsPerPair;
  }

  /** Whether each record is one packet of a full link, as opposed to a train of packets. */
  public boolean isFullLink() {
    return this == DENSE || this == FULL;
  }

  /** Whether any switch is on a full link. */
  public boolean hasFullLinks() {
    return ofBusySwitches().isFullLink();
  }

  /** The switches see one packet in this many. */
  public int samplingRate() {
    return this == SAMPLED ? SAMPLED_ONE_IN : 1;
  }

  /** The profile whose kind of records the busy switches have. */
  Profile ofBusySwitches() {
    return this == CARRIER ? DENSE : this;
  }

  /** Multiplies the packets of every record. */
  int trainFactor() {
    return this == SAMPLED ? SAMPLED_TRAIN_FACTOR : 1;
  }

  /** Whether each record is one packet. */
  boolean hasSinglePackets() {
    return isFullLink() || this == BACKBONE;
  }

  int meanRecordsPerSecond() {
    return meanRecordsPerSecond;
  }

  /** The rate of one switch in a hundred; 0 if none stands out. */
  int busyRecordsPerSecond() {
    return busyRecordsPerSecond;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
