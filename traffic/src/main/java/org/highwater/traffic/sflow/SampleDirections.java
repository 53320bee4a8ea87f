package org.highwater.traffic.sflow;

import static org.highwater.traffic.sflow.FlowSample.NO_INTERFACE;
import static org.highwater.traffic.sflow.FlowSample.isIndex;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.highwater.traffic.decode.EdgeInterfaces;

/**
 * Decides whether a sample was taken as its packet entered the network. sFlow states no direction,
 * but each sample names its sampler, its input and its output. A sample counts if its input took
 * it, is skipped if its output took it, and is otherwise in the bound, unless the operator has
 * stated that the agent samples only ingress.
 *
 * <p>An input or output may be a subinterface or a bundle, whose samples are taken by the Ethernet
 * port beneath it. One Ethernet port is never beneath another. So a port that samples a packet
 * which leaves by another sampling Ethernet port is beneath that packet's input. The agent's
 * counters say which ports are Ethernet ports, and {@link PortBalances} checks the outcome against
 * them.
 *
 * <p>An agent's sub-agents share one of these, since they share one numbering of ports.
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

  /**
   * Chosen by judgement: what a sample shows of the router's configuration is taken to hold for ten
   * minutes, as its sampling rate is.
   */
  private static final int REMEMBERED_MS = 600_000;

  /** Where a sample was taken. */
  public enum Direction {
    /** As it came in by an edge port. */
    ENTERING,
    /** It came from the core or the device itself, or its edge port has had its turn at it. */
    ELSEWHERE,
    /** It came in by an edge port, and may have been sampled as it entered or as it left. */
    UNKNOWN,
    /** It was leaving, and nothing shows that its edge port is sampled. */
    ONLY_LEAVING,
    /** It was leaving, though earlier samples were counted on the word that none is. */
    REFUTING,
    /** It names no input, though the agent's other samples do. */
    NO_INPUT,
    /** The agent names no usable inputs, so the edge cannot be told from the core. */
    UNUSABLE_INPUT
  }

  private enum Side {
    INPUT,
    OUTPUT,
    UNKNOWN
  }

  /** An Ethernet port that is beneath a subinterface or bundle. */
  private record Link(long lower, long upper) {}

  private static final class Port {
    boolean isEthernet;

    /** Until then, some Ethernet port is known to be beneath it. */
    long linkedUntilMs = Long.MIN_VALUE;

    /** Until then, it is known to take its own samples, so no port takes them for it. */
    long samplesItselfUntilMs = Long.MIN_VALUE;

    /** Until then, it is known to have a sampler. */
    long samplesUntilMs = Long.MIN_VALUE;

    long ingressRate;

    /** Is 1 after each sample from ingress, and falls with each from egress. */
    double ingressCredit;

    void entered(FlowSample sample) {
      ingressRate = sample.rate;
      ingressCredit = 1;
    }
  }

  private final EdgeInterfaces edges;
  private final PortBalances balances;
  private final Long2ObjectOpenHashMap<Port> ports = new Long2ObjectOpenHashMap<>();
  private final Map<Link, Long> linkedUntilMs = new HashMap<>();
  private long nowMs;
  private boolean namedAnInput;
  private boolean reliedOnWord;
  private long refutedUntilMs = Long.MIN_VALUE;

  public SampleDirections(EdgeInterfaces edges, PortBalances balances) {
    this.balances = balances;
    this.edges = edges;
  }

  public boolean hasNamedAnInput() {
    return namedAnInput;
  }

  /** Forgets every port, since an agent may number them anew when it restarts. */
  public void restart() {
    ports.clear();
    linkedUntilMs.clear();
  }

  public void counted(PortCounters counters) {
    port(counters.port()).isEthernet = counters.isEthernet();
  }

  /**
   * Takes the next sample, and passes it on to the balances.
   *
   * @param packet what the sample's records held
   * @param onlyIngress whether the operator has stated that no forwarded packet is sampled on
   *     egress
   */
  public Direction of(
      FlowSample sample, PacketRecords packet, long arrivalMs, BooleanSupplier onlyIngress) {
    nowMs = arrivalMs;
    long input = sample.input;
    namedAnInput |= sample.inputPort() != 0;
    Side side = sideOf(sample, onlyIngress);
    if (side == Side.INPUT) {
      balances.sampled(sample, packet.mostBytes());
    } else if (side == Side.UNKNOWN) {
      balances.mayHaveSampled(sample);
    } else if (sample.wasTakenAtItsOutput()) {
      refutedUntilMs = nowMs + REMEMBERED_MS;
      if (reliedOnWord) {
        reliedOnWord = false;
        return Direction.REFUTING;
      }
    }
    if (!edges.isAll()
        && sample.inputPort() == 0
        && !(input == NO_INTERFACE && edges.contains(input))) {
      return withoutInput(sample);
    }
    if (!edges.contains(input)) {
      return Direction.ELSEWHERE;
    }
    return switch (side) {
      case INPUT -> Direction.ENTERING;
      case OUTPUT ->
          isSampledOnIngress(sample, packet.wasUnicast())
              ? Direction.ELSEWHERE
              : Direction.ONLY_LEAVING;
      case UNKNOWN -> Direction.UNKNOWN;
    };
  }

  private Side sideOf(FlowSample sample, BooleanSupplier onlyIngress) {
    long sampler = sample.sampler;
    Port input = port(sample.input);
    if (isIndex(sampler) && sampler == sample.input) {
      input.samplesItselfUntilMs = nowMs + REMEMBERED_MS;
    }
    if (isIndex(sampler)) {
      port(sampler).samplesUntilMs = nowMs + REMEMBERED_MS;
    }
    boolean takenForAnother = sampler != sample.input && nowMs >= input.samplesItselfUntilMs;
    if (takenForAnother
        && !input.isEthernet
        && sample.inputPort() != 0
        && !sample.wasTakenAtItsOutput()
        && isEthernet(sampler)
        && isEthernet(sample.output)
        && (takesSamples(sample.output) || takesWord(onlyIngress))) {
      link(sampler, sample.input);
    }
    boolean atInput = (sampler == sample.input || takenForAnother) && isAt(sampler, sample.input);
    boolean atOutput = isAt(sampler, sample.output);
    if (atInput && !atOutput && (sampler == sample.input || !mayBeAbove(sample.outputPort()))) {
      input.entered(sample);
      if (sampler != sample.input) {
        port(sampler).entered(sample);
      }
      return Side.INPUT;
    }
    if (sample.output == NO_INTERFACE) {
      // A packet for the device itself never leaves.
      return Side.INPUT;
    }
    // The device's own packets have no input, and so do those whose input it has forgotten.
    boolean leaving = atOutput && !atInput && sample.input != NO_INTERFACE;
    if (!(leaving && sample.wasTakenAtItsOutput()) && takesWord(onlyIngress)) {
      return Side.INPUT;
    }
    return leaving ? Side.OUTPUT : Side.UNKNOWN;
  }

  /** Whether the operator's word that only ingress is sampled stands. If so, it is relied on. */
  private boolean takesWord(BooleanSupplier onlyIngress) {
    boolean stands = nowMs >= refutedUntilMs && onlyIngress.getAsBoolean();
    reliedOnWord |= stands;
    return stands;
  }

  private boolean isEthernet(long index) {
    return isIndex(index) && port(index).isEthernet;
  }

  /** An agent may call a bundle an Ethernet port, but then its members take the samples. */
  private boolean takesSamples(long index) {
    return nowMs < port(index).samplesUntilMs;
  }

  private void link(long lower, long upper) {
    if (linkedUntilMs.size() >= MAX_PORTS) {
      // Those still in use appear anew.
      restart();
    }
    port(upper).linkedUntilMs = nowMs + REMEMBERED_MS;
    linkedUntilMs.put(new Link(lower, upper), nowMs + REMEMBERED_MS);
    balances.isBeneath(lower, upper);
  }

  private boolean isAt(long sampler, long index) {
    return isIndex(sampler)
        && (sampler == index
            || (!linkedUntilMs.isEmpty()
                && nowMs < linkedUntilMs.getOrDefault(new Link(sampler, index), Long.MIN_VALUE)));
  }

  /** Whether this output may be a subinterface or bundle of any port, for all that is known. */
  private boolean mayBeAbove(long output) {
    return output != 0 && !port(output).isEthernet && nowMs >= port(output).linkedUntilMs;
  }

  /** A device's own packets come in by no port, so a port's sampler sees them only leaving. */
  private Direction withoutInput(FlowSample sample) {
    if (sample.input == NO_INTERFACE && sample.wasTakenAtItsOutput()) {
      return Direction.ELSEWHERE;
    }
    return namedAnInput && sample.input >>> 32 == 0 ? Direction.NO_INPUT : Direction.UNUSABLE_INPUT;
  }

  /** Takes a sample from egress, and says whether its input port has had its turn at the packet. */
  private boolean isSampledOnIngress(FlowSample sample, boolean unicast) {
    Port port = port(sample.input);
    int limit = unicast ? MAX_UNICAST_ONLY_LEAVING : MAX_FLOODED_ONLY_LEAVING;
    // A finer sampler on egress takes more samples for each one from ingress.
    port.ingressCredit -= Math.min(1, (double) sample.rate / Math.max(1, port.ingressRate)) / limit;
    return port.ingressCredit > 0;
  }

  /** Beyond the limit nothing is remembered, so samples from egress spoil their epochs. */
  private Port port(long index) {
    Port port = ports.get(index);
    if (port == null) {
      port = new Port();
      if (ports.size() < MAX_PORTS) {
        ports.put(index, port);
      }
    }
    return port;
  }
}
