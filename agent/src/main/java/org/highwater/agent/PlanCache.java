package org.highwater.agent;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.highwater.agent.plan.CompiledPlan;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.ListChunk;
import org.highwater.wire.message.SwitchStatus;
import org.jspecify.annotations.Nullable;

/**
 * The plan that a switch holds, and whether it is fit to begin an epoch with. An epoch cannot be
 * measured twice, so a query that is missing at its start is missing for good. A switch therefore
 * waits a little for a coordinator to send the plan watermark, which normally comes a second ahead.
 * It waits longer for an epoch through whose close it has slept, and for as long as a prefix list
 * that the epoch needs keeps arriving.
 */
final class PlanCache {
  /**
   * Time to reconnect after an outage, and still to catch up before the close. It is half an epoch.
   */
  static final int PATIENCE_MS = 2_500;

  /**
   * After a longer gap between polls, what coordinators have said may still be unread. It is three
   * times the slowest poll.
   */
  private static final int STALL_MS = 600;

  private final PlanCompiler compiler;
  private final Clock clock;
  private final boolean live;
  private final PrefixListCache lists;
  private Plan plan = Plan.NONE;
  private long watermarkEpoch;
  private long compiledEpoch;
  private long polledMs;
  private long wokeMs;
  private long listGrewMs = Long.MIN_VALUE / 2;

  /** It keeps its result in the compiler's cache. If it fails, so does {@link #compile}. */
  private Future<?> compiling = CompletableFuture.completedFuture(Plan.NONE);

  private long compilingEpoch;
  private long compilingVersion;

  /**
   * @param live whether records are lost unless they are read as they come
   */
  PlanCache(PlanCompiler compiler, Clock clock, boolean live) {
    this.compiler = compiler;
    this.clock = clock;
    this.live = live;
    lists = new PrefixListCache(compiler);
    polledMs = clock.monotonicMs();
    wokeMs = polledMs;
  }

  /** {@link Plan#NONE} until one arrives. */
  Plan get() {
    return plan;
  }

  CompiledPlan compile(long epoch, int device) {
    compiledEpoch = epoch;
    lists.follow(plan, epoch);
    return compiler.compile(lists.withStandIns(plan, epoch), epoch, device, lists::contentOf);
  }

  /** Once a coming epoch's plan is whole, has another thread do the work of {@link #compile}. */
  void compileAhead(long epoch, int device, Executor executor) {
    boolean begun = epoch == compilingEpoch && plan.version() == compilingVersion;
    if (begun || !compiling.isDone() || !isWholeFor(epoch)) {
      return;
    }
    Plan whole = lists.withStandIns(plan, epoch);
    compilingEpoch = epoch;
    compilingVersion = whole.version();
    Map<Long, @Nullable PrefixList> contents = new HashMap<>();
    whole.lists().forEach(list -> contents.put(list.id(), lists.contentOf(list)));
    compiling =
        CompletableFuture.supplyAsync(
            () -> compiler.compile(whole, epoch, device, list -> contents.get(list.id())),
            executor);
  }

  /** Adds a request for the prefix lists that it lacks. */
  SwitchStatus.Builder askForLists(SwitchStatus.Builder status) {
    lists.askFor(status);
    return status;
  }

  /** Whether it has every prefix list that the epoch's queries use. */
  boolean hasListsFor(long epoch) {
    return plan.listsUsedIn(epoch).stream().allMatch(list -> lists.contentOf(list) != null);
  }

  void hear(Downstream news) {
    if (news.hasPlan()) {
      boolean isFirst = plan == Plan.NONE;
      plan = compiler.apply(plan, news.getPlan());
      // Only now can it ask for lists, so its wait for them begins here.
      wokeMs = isFirst && !plan.lists().isEmpty() ? clock.monotonicMs() : wokeMs;
      lists.follow(plan, compiledEpoch);
    }
    for (ListChunk chunk : news.getListsList()) {
      listGrewMs = lists.take(chunk) ? clock.monotonicMs() : listGrewMs;
    }
    // A coordinator whose clock is far ahead must not end all waiting.
    long watermark = Math.min(news.getPlanWatermarkEpoch(), Epochs.at(clock.unixMs()) + 2);
    watermarkEpoch = Math.max(watermarkEpoch, watermark);
  }

  void notePoll() {
    long now = clock.monotonicMs();
    wokeMs = now - polledMs > STALL_MS ? now : wokeMs;
    polledMs = now;
  }

  boolean isWholeFor(long epoch) {
    return epoch <= watermarkEpoch;
  }

  /** Whether this epoch, which has begun, should be left alone for now. */
  boolean isWorthWaitingFor(long epoch) {
    long lateMs = clock.unixMs() - Epochs.startMs(epoch);
    if ((isWholeFor(epoch) && hasListsFor(epoch)) || (live && lateMs < Epochs.LENGTH_MS)) {
      return false;
    }
    long awakeMs = clock.monotonicMs() - wokeMs;
    // Without a watermark nobody is likely to be merging, and a whole backlog is at stake.
    if (!live && !isWholeFor(epoch) && lateMs - awakeMs >= Epochs.LENGTH_MS) {
      return awakeMs < Epochs.LATE_REPORT_MS;
    }
    boolean isListArriving = !hasListsFor(epoch) && clock.monotonicMs() - listGrewMs < PATIENCE_MS;
    return Math.min(lateMs, awakeMs) < (isListArriving ? Epochs.LATE_REPORT_MS : PATIENCE_MS);
  }
}
