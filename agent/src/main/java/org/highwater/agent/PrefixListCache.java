package org.highwater.agent;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.highwater.agent.plan.ListBuffer;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.wire.message.ListChunk;
import org.highwater.wire.message.SwitchStatus;
import org.jspecify.annotations.Nullable;

/**
 * The contents of the prefix lists that a switch's plan names. The switch asks for what it lacks in
 * each status message, so a transfer goes on where it stopped, from any coordinator.
 */
final class PrefixListCache {
  private static final class Transfer {
    final ListVersion version;
    final ListBuffer buffer;
    int received;

    /** Whether some query of the plan reads it. It matters only until it is complete. */
    boolean isUsed;

    Transfer(ListVersion version, ListBuffer buffer) {
      this.version = version;
      this.buffer = buffer;
    }

    boolean isComplete() {
      return received == buffer.size();
    }
  }

  private final PlanCompiler compiler;

  /** By id. */
  private final Map<Long, Transfer> transfers = new TreeMap<>();

  PrefixListCache(PlanCompiler compiler) {
    this.compiler = compiler;
  }

  /**
   * Keeps, or starts on, the plan's lists that hold for this epoch or a later one, and their
   * stand-ins.
   */
  void follow(Plan plan, long epoch) {
    List<ListVersion> wanted =
        plan.lists().stream().filter(list -> list.lastEpoch() >= epoch).toList();
    transfers
        .keySet()
        .retainAll(
            wanted.stream().flatMap(list -> Stream.of(list.id(), standInFor(list).id())).toList());
    for (ListVersion list : wanted) {
      Transfer transfer =
          transfers.computeIfAbsent(list.id(), id -> new Transfer(list, compiler.bufferFor(list)));
      transfer.isUsed =
          !transfer.isComplete()
              && plan.queries().stream().anyMatch(query -> query.uses(list.name()));
    }
  }

  /**
   * An older version stands in for each that is still arriving, since an outdated report is better
   * than none.
   */
  Plan withStandIns(Plan plan, long epoch) {
    List<ListVersion> usable =
        plan.lists().stream()
            .map(list -> list.isActiveIn(epoch) ? standInFor(list) : list)
            .toList();
    return usable.equals(plan.lists()) ? plan : plan.withLists(usable);
  }

  /** The version itself, if it is here or no older one is. */
  private ListVersion standInFor(ListVersion list) {
    return transfers.values().stream()
        .filter(Transfer::isComplete)
        .map(transfer -> transfer.version)
        .filter(held -> held.name().equals(list.name()) && held.id() <= list.id())
        .reduce((_, newer) -> newer)
        .filter(held -> held.id() != list.id())
        .map(held -> held.startingWith(list.firstEpoch()).endingWith(list.lastEpoch()))
        .orElse(list);
  }

  /** Coordinators send in the order of the requests, so the lists in use are asked for first. */
  void askFor(SwitchStatus.Builder status) {
    transfers.values().stream()
        .filter(transfer -> !transfer.isComplete())
        .sorted(Comparator.comparing(transfer -> !transfer.isUsed))
        .map(each -> ListChunk.newBuilder().setId(each.version.id()).setOffset(each.received))
        .forEach(status::addListsWanted);
  }

  /**
   * A chunk may repeat bytes. One that would leave a gap is ignored, and is asked for again.
   *
   * @return whether it brought more of a list that is in use
   */
  boolean take(ListChunk chunk) {
    Transfer transfer = transfers.get(chunk.getId());
    long end = (long) chunk.getOffset() + chunk.getData().size();
    if (transfer != null
        && chunk.getOffset() >= 0
        && chunk.getOffset() <= transfer.received
        && end <= transfer.buffer.size()) {
      transfer.buffer.write(chunk.getOffset(), chunk.getData());
      boolean isMore = end > transfer.received;
      transfer.received = Math.max(transfer.received, (int) end);
      return isMore && transfer.isUsed;
    }
    return false;
  }

  /** Null unless all of it has arrived. */
  @Nullable PrefixList contentOf(ListVersion list) {
    Transfer transfer = transfers.get(list.id());
    return transfer != null && transfer.isComplete() ? transfer.buffer.list() : null;
  }
}
