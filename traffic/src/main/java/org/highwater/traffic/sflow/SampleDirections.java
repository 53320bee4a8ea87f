package org.highwater.traffic.sflow;

import static org.highwater.traffic.sflow.FlowSample.NO_INTERFACE;
import static org.highwater.traffic.sflow.FlowSample.isIndex;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.highwater.traffic.decode.EdgeInterfaces;

/**
 * Decides whether a sample was taken as its packet entered the network. sFlow states no direction,
 * so that follows from a sample's ports, and from what those ports have sampled before. An agent's
 * sub-agents share one of these, since they share one numbering of ports.
 */
public final class SampleDirections {
  /** Chosen, not measured: more ports and subinterfaces than one agent samples. */
  static final int MAX_PORTS = 65_536;

  /**
   * An edge port's ingress is taken to be sampled until so many of its packets in a row have been
   * seen only as they left. If each is flooded to 48 ports, chance gives that once in a billion.
   */
  private static final int MAX_FLOODED_ONLY_LEAVING = 1_000;

  /** The same for packets that leave by one port. */
  private static final int MAX_UNICAST_ONLY_LEAVING = 30;

  private static final long NO_SUB_AGENT = -1;

  /** Where a sample was taken. */
  public enum Direction {
    /** As it came in by an edge port. */
    ENTERING,
    /** At an edge port's bundle, but it may have been leaving. */
    PERHAPS_ENTERING,
    /** It came from the core or the device itself, or its edge port has had its turn at it. */
    ELSEWHERE,
    /** An edge port may have sampled it as it came in, under the name of an unlisted bundle. */
    RENAMED,
    /** It was leaving, and nothing shows that its edge port is sampled. */
    ONLY_LEAVING,
    /**
     * It may have been sampled before: it left by the port that it came in by, which samples both
     * ways, or it was leaving and names no input.
     */
    TURNING,
    /** It names no input, though the agent's other samples do. */
    NO_INPUT,
    /** The agent names no usable inputs, so the edge cannot be told from the core. */
    UNUSABLE_INPUT
  }

  private static final class Port {
    /** The sub-agent in which the port has sampled its own ingress, until that restarts. */
    long ingressSubAgent = NO_SUB_AGENT;

    long ingressRate;

    /** Is 1 after each sample from ingress, and falls with each from egress. */
    double ingressCredit;

    boolean samplesEgress;

    /** The first other port whose samples were counted, as if it were this one's member; or 0. */
    long firstMember;

    /** The input that its last sample from ingress named, which may be its bundle. */
    long entersAs;

    /** The output that this sample named. */
    long leavesAs;
  }

  private final JoinedPorts joined = new JoinedPorts();
  private final EdgeInterfaces edges;
  private final PortBalances balances;
  private final Map<Long, Port> ports = new HashMap<>();
  private boolean namedAnInput;

  /** Whether it may: packets have entered by two ports, or one that was not for the device. */
  private boolean forwards;

  /** Until then, the port by which packets have entered; or 0. */
  private long onlyInput;

  public SampleDirections(EdgeInterfaces edges, PortBalances balances) {
    this.balances = balances;
    this.edges = edges;
  }

  public JoinedPorts joinedPorts() {
    return joined;
  }

  public boolean hasNamedAnInput() {
    return namedAnInput;
  }

  /** The sub-agent may sample other ports from now on. */
  public void restarted(long subAgent) {
    ports.values().stream()
        .filter(port -> port.ingressSubAgent == subAgent)
        .forEach(port -> port.ingressSubAgent = NO_SUB_AGENT);
  }

  /**
   * Takes the next sample.
   *
   * @param unicast whether its packet is for one IP address
   * @param samplesOnce whether the operator has stated that no packet is sampled twice
   */
  public Direction of(
      FlowSample sample, long subAgent, boolean unicast, BooleanSupplier samplesOnce) {
    long input = sample.input();
    namedAnInput |= sample.inputPort() != 0;
    if (isIndex(input) && sample.sampler() == input) {
      port(input).ingressSubAgent = subAgent;
      joined.entered(sample);
    } else if (sample.wasTakenAtItsOutput()) {
      port(sample.sampler()).samplesEgress = true;
    }
    if (!edges.isAll()
        && sample.inputPort() == 0
        && !(input == NO_INTERFACE && edges.contains(input))) {
      return withoutInput(sample);
    }
    if (mayHaveJoinedItsInput(sample)) {
      if (sample.outputPort() != 0 && !edges.contains(sample.output())) {
        return Direction.RENAMED;
      }
      if (sample.output() != 0 && !sample.leftBySeveralPorts() && !leftByItsBundle(sample)) {
        return Direction.PERHAPS_ENTERING;
      }
      if (unicast && joined.takeUndirected(sample, balances.arePolled())) {
        return Direction.RENAMED;
      }
    }
    if (!edges.contains(input)) {
      return edges.omits(input) && mayHaveEnteredByItsSampler(sample)
          ? Direction.RENAMED
          : Direction.ELSEWHERE;
    }
    if (wasSeenLeaving(sample)) {
      boolean certain = !edges.isAll() || sample.wasTakenAtItsOutput();
      return certain && isSampledOnIngress(sample, unicast)
          ? Direction.ELSEWHERE
          : Direction.ONLY_LEAVING;
    }
    if (!edges.isAll() && !wasSeenEntering(sample)) {
      return Direction.PERHAPS_ENTERING;
    }
    if (takesBothWays(sample) && !balances.arePolled()) {
      return Direction.PERHAPS_ENTERING;
    }
    Port port = port(input);
    port.ingressRate = sample.rate();
    port.ingressCredit = 1;
    port(sample.sampler()).entersAs = input;
    port(sample.sampler()).leavesAs = sample.output();
    if (sample.inputPort() != 0) {
      forwards |= sample.output() != NO_INTERFACE || (onlyInput != 0 && onlyInput != input);
      onlyInput = input;
    }
    if (isIndex(sample.sampler()) && sample.sampler() != input) {
      port.firstMember = port.firstMember == 0 ? sample.sampler() : port.firstMember;
      // Either of two may as well be a member of the output, which only their counters would show.
      if (port.firstMember != sample.sampler()
          && input != NO_INTERFACE
          && !balances.arePolled()
          && !samplesOnce.getAsBoolean()) {
        return Direction.PERHAPS_ENTERING;
      }
      if (balances.confirm(sample.sampler())) {
        // So it is a member, which samples from egress may name in place of its bundle.
        Port member = port(sample.sampler());
        member.ingressRate = sample.rate();
        member.ingressCredit = 1;
      }

    } else if (sample.sampler() == input && port.firstMember != 0) {
      // It samples for itself after all, so those samples were from egress.
      port.firstMember = 0;
      return Direction.PERHAPS_ENTERING;
    }
    return sample.wasTakenAtItsOutput()
            && (port.samplesEgress || (mayHaveEntered(sample) && !samplesOnce.getAsBoolean()))
        ? Direction.TURNING
        : Direction.ENTERING;
  }

  /**
   * Whether a sample that was taken at its output may be its packet's second. Without counters,
   * nothing would show that of a packet which turns round. One that seems to be the device's own
   * may have entered, unless all else was for the device too, and came by this one port.
   */
  private boolean mayHaveEntered(FlowSample sample) {
    boolean byAnotherPort = forwards || (onlyInput != 0 && onlyInput != sample.sampler());
    return (sample.inputPort() == 0 && byAnotherPort)
        || (sample.input() != NO_INTERFACE && !balances.arePolled());
  }

  /**
   * A listed port that samples a leaving packet names as its output itself, several ports, or its
   * bundle, which is listed too and takes no samples of its own.
   */
  private boolean mayHaveEnteredByItsSampler(FlowSample sample) {
    return isIndex(sample.sampler())
        && edges.contains(sample.sampler())
        && !wasSeenLeaving(sample)
        && !sample.leftBySeveralPorts()
        && !leftByItsBundle(sample);
  }

  private boolean leftByItsBundle(FlowSample sample) {
    return edges.contains(sample.output()) && !samplesItsIngress(sample.output());
  }

  /** Whether a listed port that used to name itself now names a port that samples too. */
  private boolean mayHaveJoinedItsInput(FlowSample sample) {
    return !edges.isAll()
        && !sample.wasTakenAtItsOutput()
        && edges.contains(sample.sampler())
        && (edges.contains(sample.input()) || edges.omits(sample.input()))
        && wasSeenLeaving(sample)
        && samplesItsIngress(sample.sampler());
  }

  /** Whether a bundle's member has now sampled a packet that went the other way than its last. */
  private boolean takesBothWays(FlowSample sample) {
    Port sampler = port(sample.sampler());
    return isIndex(sample.sampler())
        && sample.inputPort() != 0
        && sample.outputPort() != 0
        && sample.input() != sample.output()
        && sampler.entersAs == sample.output()
        && sampler.leavesAs == sample.input();
  }

  private boolean samplesItsIngress(long index) {
    return port(index).ingressSubAgent != NO_SUB_AGENT;
  }

  /** A device's own packets come in by no port, so a port's sampler sees them only leaving. */
  private Direction withoutInput(FlowSample sample) {
    if (sample.input() == NO_INTERFACE && sample.wasTakenAtItsOutput()) {
      return Direction.ELSEWHERE;
    }
    return namedAnInput && sample.input() >>> 32 == 0
        ? Direction.NO_INPUT
        : Direction.UNUSABLE_INPUT;
  }

  /**
   * An input port that samples for itself has had its turn at the packet, whatever the output is.
   */
  public boolean wasSeenLeaving(FlowSample sample) {
    return isIndex(sample.sampler())
        && sample.sampler() != sample.input()
        && sample.input() != NO_INTERFACE
        && (sample.wasTakenAtItsOutput() || samplesItsIngress(sample.input()));
  }

  /**
   * A sampler on another port may be on a member of the input's bundle, or of the output's. If it
   * is at the edge and the output is not, it is on the input's, and so are its later samples of
   * that input.
   */
  private boolean wasSeenEntering(FlowSample sample) {
    return !isIndex(sample.sampler())
        || sample.sampler() == sample.input()
        || (port(sample.sampler()).entersAs == sample.input() && sample.output() != sample.input())
        || (edges.contains(sample.sampler())
            && isIndex(sample.output())
            && !edges.contains(sample.output()));
  }

  /** Takes a sample from egress, and says whether its input port has had its turn at the packet. */
  private boolean isSampledOnIngress(FlowSample sample, boolean unicast) {
    Port port = port(sample.input());
    int limit =
        unicast && sample.wasTakenAtItsOutput()
            ? MAX_UNICAST_ONLY_LEAVING
            : MAX_FLOODED_ONLY_LEAVING;
    // A finer sampler on egress takes more samples for each one from ingress.
    port.ingressCredit -=
        Math.min(1, (double) sample.rate() / Math.max(1, port.ingressRate)) / limit;
    return port.ingressCredit > 0;
  }

  /** Beyond the limit nothing is remembered, so samples from egress spoil their epochs. */
  private Port port(long index) {
    return ports.size() < MAX_PORTS
        ? ports.computeIfAbsent(index, unused -> new Port())
        : ports.getOrDefault(index, new Port());
  }
}
