package org.highwater.agent.plan;

import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.highwater.core.bound.PairLevels;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Threshold;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.codec.PlanCompression;
import org.highwater.wire.message.PlanUpdate;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and compiles plans, each once however many switches of this process ask. What it hands
 * out is read-only. Safe for any thread.
 */
public final class PlanCompiler {
  private static final int PLANS_KEPT = 32;

  private record Step(long baseVersion, long version) {}

  /**
   * What a compiled plan follows from: the queries of its epoch with their envelopes and least
   * thresholds, those of them that it runs, and their lists.
   */
  private record Contents(
      List<Long> active,
      List<Envelope> envelopes,
      List<Threshold> thresholds,
      List<Long> own,
      List<Long> lists,
      int switches) {}

  private final Map<Step, Plan> plans = new LinkedHashMap<>();

  /**
   * A compiled plan takes over a megabyte, so an old one lasts only while some switch still runs
   * it.
   */
  private final Map<Contents, WeakReference<CompiledPlan>> compiledPlans = new HashMap<>();

  private final Map<Long, WeakReference<ListBuffer>> listBuffers = new HashMap<>();
  private final PairLevels levels = new PairLevels();
  private final Map<String, PlanCompiler> laterClusters = new LinkedHashMap<>();
  private long compiledBaseVersion;
  private @Nullable Plan lastPlan;
  private long lastEpoch;
  private boolean lastUsesLists;

  /** That epoch's queries with a device filter, and its compiled plans by which of them apply. */
  private List<PlannedQuery> lastByDevice = List.of();

  private final Map<List<Boolean>, CompiledPlan> lastCompiled = new HashMap<>();

  /** For switches that move to another cluster, whose versions and ids may mean other things. */
  public synchronized PlanCompiler forCluster(String cluster) {
    PlanCompiler compiler = laterClusters.computeIfAbsent(cluster, unused -> new PlanCompiler());
    keepNewest(laterClusters, 1);
    return compiler;
  }

  /** The plan after the update; the same plan if the update is old, or builds on one it lacks. */
  public Plan apply(Plan held, PlanUpdate update) {
    boolean sameCluster = update.getBaseVersion() == held.baseVersion();
    boolean whole = update.getSinceVersion() == 0;
    if (sameCluster
        ? update.getVersion() <= held.version() || update.getSinceVersion() > held.version()
        : !whole) {
      return held;
    }
    // A lock of its own, so that a switch does not wait while another thread compiles.
    synchronized (plans) {
      Plan plan =
          plans.computeIfAbsent(
              new Step(update.getBaseVersion(), update.getVersion()),
              unused -> merge(whole ? List.of() : held.queries(), update));
      keepNewest(plans, PLANS_KEPT);
      return plan;
    }
  }

  private static Plan merge(List<PlannedQuery> held, PlanUpdate update) {
    NavigableMap<Long, PlannedQuery> queries = new TreeMap<>();
    held.forEach(query -> queries.put(query.entryId(), query));
    PlanCodec.dropRetired(queries, update);
    for (ByteString entry : PlanCompression.entries(update)) {
      PlannedQuery query = PlanCodec.decode(entry);
      queries.put(query.entryId(), query);
    }
    queries.values().removeIf(query -> query.lastEpoch() < update.getValidFromEpoch());
    return new Plan(
        update.getVersion(),
        update.getBaseVersion(),
        update.getValidFromEpoch(),
        PlanCodec.secrets(update),
        update.getSwitches(),
        List.copyOf(queries.values()),
        update.getListsList().stream().map(list -> PlanCodec.decode(list, null)).toList());
  }

  /** The compiled plan of switch 0, which is every switch's unless a query has a device filter. */
  public CompiledPlan compile(Plan plan, long epoch) {
    return compile(plan, epoch, 0);
  }

  /** For a plan that has its prefix lists' contents in it, as a coordinator's does. */
  public CompiledPlan compile(Plan plan, long epoch, int device) {
    return compile(plan, epoch, device, ListVersion::content);
  }

  /**
   * A query whose filter leaves this switch out is not in its compiled plan, and costs it nothing.
   * Nor is one whose prefix list the switch lacks, for which it will be no contributor.
   *
   * @param contentOf gives null for a list that the switch lacks
   */
  public synchronized CompiledPlan compile(
      Plan plan, long epoch, int device, Function<ListVersion, @Nullable PrefixList> contentOf) {
    if (plan.baseVersion() != compiledBaseVersion) {
      compiledBaseVersion = plan.baseVersion();
      compiledPlans.clear();
    }
    if (plan != lastPlan || epoch != lastEpoch) {
      lastPlan = plan;
      lastEpoch = epoch;
      lastByDevice =
          plan.activeIn(epoch).stream()
              .filter(each -> !each.query().filter().device().isEmpty())
              .toList();
      lastUsesLists = plan.activeIn(epoch).stream().anyMatch(each -> !each.listNames().isEmpty());
      lastCompiled.clear();
    }
    return lastUsesLists
        ? compileFor(plan, epoch, device, contentOf)
        : lastCompiled.computeIfAbsent(
            lastByDevice.stream()
                .map(each -> each.query().filter().includesDevice(device))
                .toList(),
            _ -> compileFor(plan, epoch, device, contentOf));
  }

  private CompiledPlan compileFor(
      Plan plan, long epoch, int device, Function<ListVersion, @Nullable PrefixList> contentOf) {
    List<ListVersion> lists = withContents(plan.listsUsedIn(epoch), contentOf);
    List<ListVersion> pending = withContents(ListAlternatives.pendingIn(plan, epoch), contentOf);
    List<PlannedQuery> active = plan.withLists(lists).activeIn(epoch);
    List<String> held = lists.stream().map(ListVersion::name).toList();
    List<PlannedQuery> own =
        active.stream()
            .filter(each -> each.query().filter().includesDevice(device))
            .filter(each -> held.containsAll(each.listNames()))
            .toList();
    Contents contents =
        new Contents(
            entryIdsOf(active),
            active.stream().map(PlannedQuery::envelope).toList(),
            active.stream().map(each -> each.query().threshold()).toList(),
            entryIdsOf(own),
            Stream.concat(lists.stream(), pending.stream()).map(ListVersion::id).toList(),
            plan.switches());
    CompiledPlan compiled =
        compiledPlans.containsKey(contents) ? compiledPlans.get(contents).get() : null;
    if (compiled == null) {
      // Sampling levels follow from all of the queries, so that every switch has the same.
      compiled =
          new ListAlternatives(own, lists, pending)
              .compile(levels.within(active, plan.switches()), plan.switches());
      compiledPlans.values().removeIf(each -> each.refersTo(null));
      compiledPlans.put(contents, new WeakReference<>(compiled));
    }
    return compiled;
  }

  /**
   * Where switches of this process put a prefix list as it arrives. Each writes all of it itself.
   */
  public synchronized ListBuffer bufferFor(ListVersion list) {
    ListBuffer buffer =
        listBuffers.containsKey(list.id()) ? listBuffers.get(list.id()).get() : null;
    if (buffer == null) {
      buffer = new ListBuffer(list.bytes());
      listBuffers.values().removeIf(other -> other.refersTo(null));
      listBuffers.put(list.id(), new WeakReference<>(buffer));
    }
    return buffer;
  }

  /** Less those that the switch lacks. */
  private static List<ListVersion> withContents(
      List<ListVersion> lists, Function<ListVersion, @Nullable PrefixList> contentOf) {
    return lists.stream()
        .map(list -> list.withContent(contentOf.apply(list)))
        .filter(list -> list.content() != null)
        .toList();
  }

  private static List<Long> entryIdsOf(List<PlannedQuery> queries) {
    return queries.stream().map(PlannedQuery::entryId).toList();
  }

  private static void keepNewest(Map<?, ?> map, int count) {
    if (map.size() > count) {
      map.remove(map.keySet().iterator().next());
    }
  }
}
