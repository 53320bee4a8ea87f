package org.highwater.aggregation.merge;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.highwater.aggregation.rows.Decoder;
import org.highwater.aggregation.work.Workers;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.time.Clock;
import org.highwater.wire.message.Declarations;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.MergeRequest;

/**
 * The merges that one coordinator takes part in. It passes each message to the role that it is for.
 * A merge has no retries of its own: if anything is lost it fails, and its initiator starts
 * another.
 */
public final class MergeDispatcher {
  /** A merge that has not ended after this long is given up, by its initiator and by all others. */
  public static final int TIMEOUT_MS = 20_000;

  /** More groups than participants keep all workers busy, and let small answers go first. */
  private static final int GROUPS_PER_PARTICIPANT = 4;

  /** Delivers messages in order, to this coordinator too, and never within the call. */
  public interface Transport {
    /** Returns false if there is no connection. */
    boolean send(String to, MergeMessage message);
  }

  /**
   * What merges run on.
   *
   * @param name this coordinator's
   * @param owner the thread that calls {@link MergeDispatcher}
   */
  public record Host(
      String name,
      AnswerLog log,
      Decoder decoder,
      Workers workers,
      Transport transport,
      Executor owner,
      Clock clock,
      LongSupplier clusterTimeMs,
      Meters meters) {}

  /** What merges count. */
  public static final class Meters {
    final Counter reports;
    final Counter deferred;

    public Meters(MeterRegistry metrics) {
      reports =
          Counter.builder("highwater.reports.merged")
              .description("Reports merged here")
              .register(metrics);
      deferred =
          Counter.builder("highwater.contributions.deferred")
              .description("Switches left to a revision, for lack of time or memory to merge them")
              .register(metrics);
    }
  }

  private static final class Roles {
    final Merge merge;
    final Scanner scanner;
    final Map<Integer, Assembler> assemblers = new HashMap<>();
    final Map<Integer, Reducer> reducers = new HashMap<>();
    final List<Declarations> declarations = new ArrayList<>();

    Roles(Merge merge) {
      this.merge = merge;
      scanner = new Scanner(merge);
    }

    Reducer reducer(int group) {
      return reducers.computeIfAbsent(group, unused -> new Reducer(merge, group));
    }
  }

  private final Host host;
  private final Map<Long, Roles> running = new LinkedHashMap<>();

  /** When each merge was first heard of. It outlives the merge, so late messages start nothing. */
  private final Map<Long, Long> startedMs = new LinkedHashMap<>();

  public MergeDispatcher(Host host) {
    this.host = host;
    host.decoder().setListener(this::pollScanners);
  }

  /** How many groups a merge among so many coordinators should have. */
  public static int groupsFor(int participants) {
    return GROUPS_PER_PARTICIPANT * participants;
  }

  /** Takes any step but those that go to the initiator. */
  public void onMessage(MergeMessage message) {
    long id = message.getMerge();
    if (message.hasRequest() || message.hasDeclarations()) {
      join(
          id, message.hasRequest() ? message.getRequest() : message.getDeclarations().getRequest());
    }
    Roles roles = running.get(id);
    if (roles == null || roles.merge.isStopped()) {
      return;
    }
    int group = message.getGroup();
    switch (message.getStepCase()) {
      case DECLARATIONS -> onDeclarations(roles, message.getDeclarations());
      case SKETCH_REQUEST -> roles.scanner.onSketchRequest(group, message.getSketchRequest());
      case SKETCHES -> roles.assemblers.get(group).onSketches(message.getSketches());
      case COUNT_REQUEST -> {
        roles.scanner.onCountRequest(group, message.getCountRequest());
        roles.reducer(group).onCountRequest(message.getCountRequest());
      }
      case COUNTS -> roles.reducer(group).onCounts(message.getCounts());
      case TOTALS -> roles.assemblers.get(group).onTotals(message.getTotals());
      case END -> roles.merge.stop();
      default -> {}
    }
  }

  private void join(long id, MergeRequest request) {
    if (startedMs.putIfAbsent(id, host.clock().monotonicMs()) != null) {
      return;
    }
    Merge merge = new Merge(id, request, host);
    if (merge.queries.size() < request.getQueriesCount()) {
      // This node's log, or the initiator's, is far behind.
      merge.fail();
      return;
    }
    Roles roles = new Roles(merge);
    running.put(id, roles);
    host.decoder().startTasks();
    roles.scanner.poll();
  }

  private void onDeclarations(Roles roles, Declarations declarations) {
    Merge merge = roles.merge;
    roles.declarations.add(declarations);
    if (roles.declarations.size() == merge.participants().size()) {
      for (int group = 0; group < merge.request.getGroups(); group++) {
        if (merge.assemblerOf(group).equals(host.name())) {
          roles.assemblers.put(group, new Assembler(merge, group));
          roles.assemblers.get(group).start(roles.declarations);
        }
      }
    }
  }

  /** Messages to or from that peer may have been lost. */
  public void onReset(String peer) {
    for (Roles roles : running.values()) {
      if (roles.merge.participants().contains(peer)) {
        roles.merge.fail();
      }
    }
  }

  public void tick() {
    long now = host.clock().monotonicMs();
    running.forEach(
        (id, roles) -> {
          if (now - startedMs.get(id) > TIMEOUT_MS) {
            roles.merge.fail();
          }
        });
    running.values().removeIf(roles -> roles.merge.isStopped());
    startedMs.values().removeIf(sinceMs -> now - sinceMs > TIMEOUT_MS);
    pollScanners();
  }

  private void pollScanners() {
    for (Roles roles : running.values()) {
      if (!roles.merge.isStopped()) {
        roles.scanner.poll();
      }
    }
  }

  /** Whether a merge of that epoch is under way here, all of whose participants are among these. */
  public boolean isMerging(long epoch, List<String> among) {
    return running.values().stream()
        .map(roles -> roles.merge)
        .anyMatch(
            merge ->
                merge.request.getEpoch() == epoch
                    && !merge.isStopped()
                    && among.containsAll(merge.participants()));
  }
}
