package org.highwater.coordinator.api.fleet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Fleet;
import org.highwater.core.catalog.Member;
import org.highwater.core.catalog.NodeVersion;
import org.highwater.state.message.Command;
import org.highwater.wire.tls.WireVersion;

/** Which builds the nodes run, and the step after which they all write a newer wire version. */
public final class Upgrades {
  /** The nodes that run one build. */
  private record Nodes(List<String> coordinators, BitSet switches, BitSet standbys) {
    Nodes() {
      this(new ArrayList<>(), new BitSet(), new BitSet());
    }

    boolean isEmpty() {
      return coordinators.isEmpty() && switches.isEmpty() && standbys.isEmpty();
    }

    ObjectNode view() {
      ObjectNode json = Json.object().put("switches", DeviceSet.copyOf(switches).toString());
      if (!standbys.isEmpty()) {
        json.put("standby_collectors", DeviceSet.copyOf(standbys).toString());
      }
      coordinators.forEach(json.putArray("coordinators")::add);
      return json;
    }

    @Override
    public String toString() {
      List<String> names = new ArrayList<>(coordinators);
      if (!switches.isEmpty()) {
        names.add(
            (switches.cardinality() == 1 ? "switch " : "switches ") + DeviceSet.copyOf(switches));
      }
      if (!standbys.isEmpty()) {
        names.add(
            (standbys.cardinality() == 1
                    ? "the standby collector of switch "
                    : "the standby collectors of switches ")
                + DeviceSet.copyOf(standbys));
      }
      return String.join(", ", names);
    }
  }

  /** A node that is away may come back with any build, so what it last said does not count. */
  private record Census(SortedMap<NodeVersion, Nodes> builds, Nodes absent) {
    Nodes running(Optional<NodeVersion> build) {
      return build.map(one -> builds.computeIfAbsent(one, first -> new Nodes())).orElse(absent);
    }

    int newestWireVersion() {
      return builds.keySet().stream()
          .mapToInt(NodeVersion::wireVersion)
          .reduce(WireVersion.newest(), Math::max);
    }
  }

  private final Backend backend;

  public Upgrades(Backend backend) {
    this.backend = backend;
  }

  public Reply status(Call call) {
    return Reply.json(view(census()));
  }

  /**
   * A node that goes back between the census and the commit does no harm: such a switch is refused,
   * and such a coordinator stops.
   */
  public Reply finalizeUpgrade(Call call) {
    boolean withoutAbsent =
        RequestBody.of(call, "without_absent_switches").flag("without_absent_switches", false);
    Census census = census();
    int target = census.newestWireVersion();
    Command.Builder command = Command.newBuilder().setFinalizeUpgrade(target);
    boolean isDue = target > backend.state().wireVersion() && !backend.isDecided(call, command);
    if (isDue) {
      List<String> obstacles = obstacles(census, withoutAbsent);
      if (!obstacles.isEmpty()) {
        throw new Problem(
            Problem.Kind.CONFLICT,
            "not every node has wire version " + target + ". " + String.join(". ", obstacles));
      }
      backend.routeRules().checkOwnersOfAll();
    }
    // With nothing left to do, the log still keeps the key, and so the reply.
    if (isDue || !call.idempotencyKey().isEmpty()) {
      backend.change(call, command);
      backend.catchUp();
    }
    return Reply.json(backend.firstReply(call, command, () -> view(census)));
  }

  private static List<String> obstacles(Census census, boolean withoutAbsentSwitches) {
    List<String> obstacles = new ArrayList<>();
    census
        .builds()
        .forEach(
            (build, nodes) -> {
              if (build.wireVersion() < census.newestWireVersion()) {
                obstacles.add("Still on " + build.version() + ": " + nodes);
              }
            });
    Nodes absent =
        withoutAbsentSwitches
            ? new Nodes(census.absent().coordinators(), new BitSet(), new BitSet())
            : census.absent();
    if (!absent.isEmpty()) {
      obstacles.add("Absent: " + absent);
    }
    return obstacles;
  }

  private Census census() {
    backend.catchUp();
    Catalog catalog = backend.state().catalog();
    Fleet fleet = backend.fleet();
    Census census =
        new Census(
            new TreeMap<>(
                Comparator.comparingInt(NodeVersion::wireVersion)
                    .thenComparing(NodeVersion::version)),
            new Nodes());
    List<String> reachable =
        fleet.peers().stream().filter(Fleet.Peer::reachable).map(Fleet.Peer::name).toList();
    for (Member member : catalog.members()) {
      String name = member.name();
      census
          .running(fleet.versionOfCoordinator(name).filter(any -> reachable.contains(name)))
          .coordinators()
          .add(name);
    }
    BitSet connected = new BitSet();
    fleet.devices().stream()
        .filter(Fleet.Device::connected)
        .forEach(one -> connected.set(one.id()));
    catalog.enrolled().stream()
        .forEach(
            id ->
                census
                    .running(fleet.versionOfSwitch(id).filter(any -> connected.get(id)))
                    .switches()
                    .set(id));
    for (Fleet.Collectors outdated : fleet.outdatedCollectors()) {
      Nodes nodes = census.running(Optional.of(outdated.build()));
      nodes.switches().or(outdated.first().toBitSet());
      nodes.standbys().or(outdated.standby().toBitSet());
    }
    return census;
  }

  private ObjectNode view(Census census) {
    ObjectNode json =
        Json.object()
            .put("wire_version", backend.state().wireVersion())
            .put("newest_wire_version", census.newestWireVersion());
    ArrayNode builds = json.putArray("builds");
    census
        .builds()
        .forEach(
            (build, nodes) ->
                builds.add(
                    nodes
                        .view()
                        .put("version", build.version())
                        .put("wire_version", build.wireVersion())));
    return json.set("absent", census.absent().view());
  }
}
