package org.highwater.lab.command;

import java.util.concurrent.ThreadLocalRandom;
import org.highwater.lab.traffic.Workload;
import picocli.CommandLine.Option;

/** Traffic that is generated on the fly. */
final class GeneratedTrafficOptions {
  @Option(
      names = {"--profile", "--workload"},
      paramLabel = "PROFILE",
      description =
          "Generate traffic: demo, wide, dense, kestrel, growth, backbone, carrier, full or sampled,"
              + " or a whole workload such as wide,seed=7,markers.")
  String profile;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Of the generated traffic (default: a new one).")
  Long seed;

  @Option(
      names = "--switches",
      paramLabel = "N",
      description = "Instead of the profile's own number.")
  Integer switches;

  boolean namesSeed() {
    return seed != null || profile.contains(",seed=");
  }

  Workload workload() {
    if (profile == null) {
      throw new IllegalArgumentException("--profile is required");
    }
    Workload workload = Workload.parse(profile);
    if (seed != null) {
      workload = workload.withSeed(seed);
    } else if (!namesSeed()) {
      workload = workload.withSeed(ThreadLocalRandom.current().nextInt(1_000_000));
    }
    return switches == null ? workload : workload.withSwitches(switches);
  }
}
