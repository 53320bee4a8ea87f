package org.highwater.lab.flood;

/** How a trial's packets reach the switches, and a query that suits it. */
public enum FloodInput {
  /** A pcap file for each switch. */
  PCAP(1, 1_000, 0.1),

  /** {@code capture://} on a veth pair for each switch. It needs root. */
  CAPTURE(1, 1_000, 0.1),

  /** Routers send sFlow to one port. */
  SFLOW(4_096, 1_600_000, 0.25);

  final int samplingRate;
  final int thresholdPps;
  final double epsilon;

  FloodInput(int samplingRate, int thresholdPps, double epsilon) {
    this.samplingRate = samplingRate;
    this.thresholdPps = thresholdPps;
    this.epsilon = epsilon;
  }
}
