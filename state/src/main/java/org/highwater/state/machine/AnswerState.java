package org.highwater.state.machine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog.Published;
import org.highwater.core.catalog.FleetChanges;
import org.highwater.core.catalog.Premises;
import org.highwater.core.json.SplitAnswer;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.AnswerBatch;
import org.highwater.state.message.AnswerHead;
import org.highwater.state.message.EpochSpan;
import org.highwater.state.message.LostEpochs;
import org.highwater.state.message.Publish;
import org.highwater.state.message.RosterChange;
import org.highwater.state.message.SavedAnswers;
import org.highwater.state.message.Tick;
import org.highwater.state.message.UnconfirmedStart;
import org.highwater.state.model.RecentEvents;
import org.highwater.state.model.RereadEvents;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.model.StreamEntry;
import org.highwater.state.model.StreamEvent;
import org.highwater.state.model.SwitchRoster;
import org.highwater.state.store.AnswerTable;
import org.highwater.state.store.Changes;
import org.highwater.state.store.Keys;
import org.highwater.state.store.PaneTable;
import org.highwater.state.store.Table;
import org.highwater.state.store.Tables;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/**
 * The published answers, by key and in the order of the stream, until their retention ends. Any
 * thread may call the public methods.
 */
public final class AnswerState {

  /**
   * By the ticks of earlier releases, an epoch stays open to revisions for this long after its
   * close, and after its last answer.
   */
  static final long REVISABLE_MS = 61_000;

  /**
   * A tick from a clock that is wildly wrong can neither finalize nor drop more than this. Chosen
   * by hand.
   */
  private static final int EPOCHS_PER_TICK = 4;

  /** Bounds one read of a stream from disk, to about four epochs of 500 queries. Chosen by hand. */
  private static final int KEYS_PER_READ = 2_048;

  /** Which answers a stream wants. */
  public interface Selection {
    boolean includes(long query, long epoch);
  }

  /** The selected events up to and including a position. */
  public record Page(List<StreamEvent> events, long throughPosition) {}

  private final Tables store;
  private final AnswerTable rows;
  private final RereadEvents reread = new RereadEvents();
  private volatile RecentEvents tail;
  private final ConcurrentNavigableMap<Long, EpochSpan> spans = new ConcurrentSkipListMap<>();
  private final List<LostEpochs> lost = new CopyOnWriteArrayList<>();
  private volatile long lastPosition;
  private volatile long goneThroughPosition;
  private volatile long droppedThroughPosition;
  private volatile long oldestEpoch;
  private volatile long highestEpoch;
  private volatile @Nullable UnconfirmedStart unconfirmed;
  private volatile boolean isReplaced;
  final Revisions revisions;
  public final PaneTable panes;
  public final SwitchRoster roster;
  private volatile DeviceSet revisedSinceTick;

  AnswerState(Tables store, SavedAnswers saved) {
    this.store = store;
    rows = new AnswerTable(store);
    lastPosition = saved.getLastPosition();
    goneThroughPosition = saved.getGoneThroughPosition();
    droppedThroughPosition = saved.getDroppedThroughPosition();
    oldestEpoch = saved.getOldestEpoch();
    highestEpoch = saved.getHighestEpoch();
    saved.getSpansList().forEach(span -> spans.put(span.getEpoch(), span));
    lost.addAll(saved.getLostList());
    unconfirmed = saved.hasUnconfirmed() ? saved.getUnconfirmed() : null;
    revisions = new Revisions(saved);
    panes = new PaneTable(store);
    roster = new SwitchRoster(saved.getRoster());
    revisedSinceTick = DeviceSet.parse(saved.getRevisedSinceTick());
    tail = new RecentEvents(lastPosition + 1);
  }

  /** Answers of earlier epochs are past retention. Rises before anything is deleted. */
  public long oldestEpoch() {
    return oldestEpoch;
  }

  /** The first epoch whose answers can still change. */
  public long finalizedBelowEpoch() {
    return revisions.finalizedBelowEpoch();
  }

  /**
   * Earlier epochs can gain only a switch that has been silent for long. Series and alerts do not
   * wait for that, so the answers of a query that keeps a series are final there.
   */
  public long settledBelowEpoch() {
    return revisions.settledBelowEpoch();
  }

  /** The first epoch that is kept and has an answer, or the oldest if there is none. */
  public long oldestAnsweredEpoch() {
    long oldest = oldestEpoch;
    Long answered = spans.ceilingKey(oldest);
    return answered == null ? oldest : answered;
  }

  /** The newest epoch with any answer; 0 if there has been none. */
  public long highestEpoch() {
    return highestEpoch;
  }

  /** The newest of these epochs for which the query's answer is kept. Reads the disk. */
  public Optional<Long> newestEpochOf(long query, long firstEpoch, long lastEpoch) {
    for (long epoch : spans.headMap(lastEpoch, true).descendingKeySet()) {
      if (epoch < firstEpoch) {
        break;
      }
      if (read(query, epoch, 0) != null) {
        return Optional.of(epoch);
      }
    }
    return Optional.empty();
  }

  /** The switches that revisions have added to answers since the last tick. */
  public DeviceSet revisedSinceTick() {
    return revisedSinceTick;
  }

  /** The kept epochs that have got an answer or a revision since then, newest first. */
  public List<Long> epochsWrittenSince(long sinceMs) {
    return spans.descendingMap().values().stream()
        .filter(span -> span.getLastWrittenMs() >= sinceMs)
        .map(EpochSpan::getEpoch)
        .toList();
  }

  public long lastPosition() {
    return lastPosition;
  }

  /** Every event after this position is still kept. Rises before anything is deleted. */
  public long goneThroughPosition() {
    return goneThroughPosition;
  }

  /** Whether what this epoch lacks may have been published in a history that was lost. */
  public boolean isLost(long query, long epoch) {
    return lostFor(query)
        .anyMatch(gap -> gap.getFirstEpoch() <= epoch && epoch < gap.getNextEpoch());
  }

  /** After this position of the stream, a lost history keeps all earlier epochs from an answer. */
  public long firstEpochAfter(long query, long position) {
    return lostFor(query)
        .filter(gap -> gap.getPosition() <= position)
        // The last may yet be shortened.
        .filter(gap -> unconfirmed == null || gap.getNextEpoch() <= highestEpoch)
        .mapToLong(LostEpochs::getNextEpoch)
        .max()
        .orElse(0);
  }

  private Stream<LostEpochs> lostFor(long query) {
    return lost.stream().filter(gap -> !gap.hasLastQuery() || query <= gap.getLastQuery());
  }

  /** While there is one, it is not known how far the lost history went, so no answer is kept. */
  Optional<UnconfirmedStart> unconfirmedStart() {
    return Optional.ofNullable(unconfirmed);
  }

  /** A position before every answer, past or future, of this epoch and later ones. */
  public long positionBefore(long epoch) {
    long position = lastPosition;
    for (EpochSpan span : spans.tailMap(epoch).values()) {
      position = Math.min(position, span.getFirstPosition() - 1);
    }
    return position;
  }

  /** Null if there is none. Reads the disk. */
  public byte @Nullable [] read(long query, long epoch, long revision) {
    return joined(readSplit(query, epoch, revision));
  }

  /** The same without copying its lists of switches. */
  public @Nullable SplitAnswer readSplit(long query, long epoch, long revision) {
    return epoch < oldestEpoch ? null : rows.read(Keys.of(epoch, query, revision));
  }

  /** Null if there is none. Reads the disk. */
  public byte @Nullable [] readLatest(long query, long epoch) {
    return joined(readLatestSplit(query, epoch));
  }

  /** The same without copying its lists of switches. */
  public @Nullable SplitAnswer readLatestSplit(long query, long epoch) {
    SplitAnswer latest = null;
    SplitAnswer next;
    for (int revision = 0; (next = readSplit(query, epoch, revision)) != null; revision++) {
      latest = next;
    }
    return latest;
  }

  private static byte @Nullable [] joined(@Nullable SplitAnswer answer) {
    return answer == null ? null : answer.join();
  }

  /** From memory, or else from disk. Ends where it began if what follows is past retention. */
  public Page after(long position, Selection selection, int maxBytes) {
    Page recent = recentAfter(position, selection, maxBytes);
    return recent.throughPosition() > position || position >= lastPosition
        ? recent
        : storedAfter(position, selection, maxBytes).orElse(recent);
  }

  /** From memory. Ends where it began if nothing is new, or if what follows is only on disk. */
  public Page recentAfter(long position, Selection selection, int maxBytes) {
    List<StreamEvent> events = new ArrayList<>();
    long last = lastPosition;
    StreamEvent event;
    for (long bytes = 0; position < last && bytes < maxBytes; position++) {
      if ((event = tail.at(position + 1)) == null) {
        break;
      }
      if (selection.includes(event.query(), event.epoch())) {
        events.add(event);
        // Shared lists take no memory of the page's own.
        bytes += event.answer().rest().length;
      }
    }
    return new Page(events, position);
  }

  /** From disk. Empty if an event that may have been wanted is no longer there. */
  public Optional<Page> storedAfter(long position, Selection selection, int maxBytes) {
    long last = lastPosition;
    NavigableMap<Long, byte[]> keys = new TreeMap<>();
    store.scan(
        Table.POSITIONS,
        Keys.of(position + 1),
        (row, key) -> keys.put(Keys.part(row, 0), key) == null && keys.size() < KEYS_PER_READ);
    if (position < droppedThroughPosition || isReplaced) {
      return Optional.empty();
    }
    List<StreamEvent> events = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<Long, byte[]> row : keys.headMap(last, true).entrySet()) {
      long epoch = Keys.part(row.getValue(), 0);
      long query = Keys.part(row.getValue(), 1);
      if (selection.includes(query, epoch)) {
        SplitAnswer json = epoch < oldestEpoch ? null : reread.at(row.getKey());
        json = json == null ? readSplit(query, epoch, Keys.part(row.getValue(), 2)) : json;
        if (json == null) {
          return Optional.empty();
        }
        reread.add(row.getKey(), json);
        // The very array of the event before takes no more of the page's memory.
        boolean shares = !events.isEmpty() && events.getLast().answer().lists() == json.lists();
        events.add(new StreamEvent(row.getKey(), query, epoch, json));
        if ((bytes += shares ? json.rest().length : json.length()) >= maxBytes) {
          return Optional.of(new Page(events, row.getKey()));
        }
      }
    }
    long through = keys.size() < KEYS_PER_READ ? last : Math.min(last, keys.lastKey());
    return Optional.of(new Page(events, through));
  }

  /**
   * The next entries of the stream that are still kept, up to a count. Positions may have gaps.
   * Empty if the store has been replaced. Reads the disk.
   */
  public Optional<List<StreamEntry>> entriesAfter(long position, int count) {
    List<StreamEntry> entries = new ArrayList<>();
    store.scan(
        Table.POSITIONS,
        Keys.of(position + 1),
        (row, key) -> {
          entries.add(
              new StreamEntry(
                  Keys.part(row, 0), Keys.part(key, 1), Keys.part(key, 0), Keys.part(key, 2)));
          return entries.size() < count;
        });
    return isReplaced ? Optional.empty() : Optional.of(entries);
  }

  /** Whether what has been read from the store beside this object may be of another state. */
  public boolean isReplaced() {
    return isReplaced;
  }

  /** The store is about to hold a snapshot's rows, which may end before this last position. */
  void markReplaced() {
    isReplaced = true;
  }

  /** Keeps the answers that the rules allow, and says how many those were. */
  int publish(Publish publish, QueryState queries, FleetChanges fleet, long nowMs) {
    List<StreamEvent> events = new ArrayList<>();
    Changes changes = new Changes();
    BiConsumer<byte[], SplitAnswer> answerWriter = rows.writerTo(changes);
    Map<String, DeviceSet> sets = new HashMap<>();
    for (AnswerBatch batch : publish.getBatchesList()) {
      List<SplitAnswer> unpacked = null;
      // A window's later answers in a batch count the panes of its earlier ones.
      Set<Long> refusedWindows = new HashSet<>();
      for (int index = 0; index < batch.getHeadsCount(); index++) {
        AnswerHead head = batch.getHeads(index);
        DeviceSet contributors =
            sets.computeIfAbsent(
                batch.getContributorSets(head.getContributors()), DeviceSet::parse);
        StoredQuery query = queries.find(head.getQuery()).orElse(null);
        if (query != null
            && unconfirmed == null
            && !refusedWindows.contains(head.getQuery())
            && !queries.isPending(query.number())
            && isCurrent(batch, head, query.at(head.getEpoch()), queries.plan(), fleet)
            && revisions.isNext(query.planned(), head, contributors)
            && !(query.planned().query().hasPanes() && head.getPane().isEmpty())
            && coversItsWindow(query.planned(), head)) {
          if (!head.getPane().isEmpty()) {
            panes.save(head);
          }
          noteRevised(head, contributors);
          revisions.accept(query.planned(), head, contributors);
          // Only now, since a repeated merge's copy is usually rejected whole.
          unpacked = unpacked == null ? AnswerBatchCodec.unpack(batch) : unpacked;
          SplitAnswer json = unpacked.get(index);
          long position = lastPosition + events.size() + 1;
          byte[] key = Keys.of(head.getEpoch(), head.getQuery(), head.getRevision());
          answerWriter.accept(key, json);
          changes.put(Table.POSITIONS, Keys.of(position), key);
          events.add(new StreamEvent(position, head.getQuery(), head.getEpoch(), json));
        } else if (query != null
            && query.planned().query().hasWindow()
            && !head.getPane().isEmpty()) {
          refusedWindows.add(head.getQuery());
        }
      }
    }
    if (!events.isEmpty()) {
      store.write(changes);
      events.forEach(event -> note(event, nowMs));
      lastPosition += events.size();
    }
    return events.size();
  }

  private void noteRevised(AnswerHead head, DeviceSet contributors) {
    Published before = revisions.latest(head.getQuery(), head.getEpoch());
    if (before != null) {
      revisedSinceTick = revisedSinceTick.plus(contributors.minus(before.contributors()));
    }
  }

  void updateRoster(RosterChange change) {
    roster.apply(change, highestEpoch + 1);
    revisedSinceTick = DeviceSet.EMPTY;
  }

  /** A window must count what its earlier epochs' answers do, so it may not come before them. */
  private boolean coversItsWindow(PlannedQuery query, AnswerHead head) {
    return !query.query().hasWindow()
        || (head.getEpoch() <= revisions.firstUnpublishedEpoch(query)
            && head.getEpoch() - head.getEarlierRevisionsCount() >= query.firstEpoch()
            && panes.countsAllItMust(head, epoch -> revisions.latest(query.number(), epoch)));
  }

  /** Whether the answer's maker knew of every change that bears on it. */
  private static boolean isCurrent(
      AnswerBatch batch, AnswerHead head, PlannedQuery query, Plan plan, FleetChanges fleet) {
    return head.getPremises() == 0
        || (head.getPremises() == Premises.digest(plan, query, head.getEpoch())
            && Premises.knewTheFleet(batch.getFleetChangedMs(), fleet, head.getEpoch()));
  }

  /** Closes epochs to revisions, but never one that still lacks an answer. */
  void finalizeEpochs(Plan plan, long nowMs, Tick tick, long firstUnrolledEpoch, int wireVersion) {
    long limit = revisions.firstUnpublishedEpoch(plan);
    long finalized = revisions.finalizedBelowEpoch();
    if (finalized != 0) {
      long settled = revisions.settledBelowEpoch();
      limit = Math.min(limit, Math.max(highestEpoch + 1, settled + EPOCHS_PER_TICK));
    } else if (plan.queries().isEmpty()) {
      // A new cluster has nothing to close, and its only clock may yet be put right.
      return;
    }
    revisions.finalizeBelow(Math.min(limit, firstUnfinished(tick, nowMs, wireVersion)));
    if (wireVersion != WireVersion.FIRST) {
      long firstRecent = Epochs.at(nowMs) - Epochs.revisableEpochs(0);
      revisions.settleBelow(Math.min(limit, Math.min(tick.getFirstUnsettledEpoch(), firstRecent)));
    }
    if (revisions.finalizedBelowEpoch() > finalized) {
      panes.keepFrom(revisions.finalizedBelowEpoch(), firstUnrolledEpoch);
    }
  }

  private long firstUnfinished(Tick tick, long nowMs, int wireVersion) {
    long stated = tick.getFirstRevisableEpoch();
    if (!tick.getFinishesEpochs()) {
      return Math.min(
          firstActiveSince(nowMs - REVISABLE_MS), stated == 0 ? Long.MAX_VALUE : stated);
    }
    if (wireVersion == WireVersion.FIRST) {
      // Such a log must be applied as its release did, which finished epochs by their age too.
      long keptMs = Math.max(tick.getRetentionMs(), Epochs.LONGEST_CLAIM_MS);
      stated = Math.max(stated, firstActiveSince(nowMs - keptMs));
    }
    return Math.min(stated, Epochs.at(nowMs) - Epochs.revisableEpochs(0));
  }

  /** The first unfinished epoch that closed, or got an answer, since then. */
  private long firstActiveSince(long sinceMs) {
    return firstWrittenSince(sinceMs, revisions.finalizedBelowEpoch(), Epochs.at(sinceMs));
  }

  /** Drops the finalized epochs that closed, and got their last answer, before this time. */
  void expire(long beforeMs, int mostEpochs) {
    long limit = Math.min(Epochs.at(beforeMs), revisions.finalizedBelowEpoch());
    long spared =
        spans.keySet().stream()
            .skip(Math.max(EPOCHS_PER_TICK, mostEpochs))
            .findFirst()
            .orElse(limit);
    oldestEpoch = firstWrittenSince(beforeMs, oldestEpoch, Math.min(limit, spared));
    lost.removeIf(gap -> gap.getNextEpoch() <= oldestEpoch);
    Map<Long, EpochSpan> expired = spans.headMap(oldestEpoch);
    if (!expired.isEmpty()) {
      for (EpochSpan span : expired.values()) {
        goneThroughPosition = Math.max(goneThroughPosition, span.getLastPosition());
      }
      expired.clear();
      droppedThroughPosition = Math.min(goneThroughPosition, positionBefore(oldestEpoch));
      store.write(
          new Changes()
              .dropBelow(Table.ANSWERS, oldestEpoch)
              .dropBelow(Table.POSITIONS, droppedThroughPosition + 1));
    }
  }

  /** A lost cluster may have published earlier epochs, so this one never will. */
  void restartAt(long epoch) {
    revisions.finalizeBelow(epoch);
    oldestEpoch = Math.max(oldestEpoch, epoch);
  }

  /**
   * Closes every epoch before this one, since the lost history may have published or revised it.
   * The answers that are here stay readable.
   */
  void beginHistory(long epoch, long nowMs) {
    skipPositions(nowMs);
    long first = revisions.finalizedBelowEpoch();
    revisions.finalizeBelow(Math.max(epoch, highestEpoch + 1));
    lost.add(
        LostEpochs.newBuilder()
            .setFirstEpoch(first)
            .setNextEpoch(revisions.finalizedBelowEpoch())
            .setPosition(lastPosition)
            .build());
  }

  /** Keeps no answer until {@link #confirm}. The plan's queries are those of the lost history. */
  void awaitConfirmation(Plan plan, long beganMs, boolean provisional) {
    long last = plan.queries().stream().mapToLong(PlannedQuery::number).max().orElse(0);
    unconfirmed =
        UnconfirmedStart.newBuilder()
            .setBeganMs(beganMs)
            .setLastQuery(last)
            .setProvisional(provisional)
            .build();
  }

  /**
   * Closes the epochs before this one too, but only for the lost history's queries. Those that were
   * acknowledged since are owed every answer.
   */
  void extendLostEpochs(List<PlannedQuery> queries, long lastQuery, long epoch) {
    lost.add(
        LostEpochs.newBuilder()
            .setFirstEpoch(revisions.finalizedBelowEpoch())
            .setNextEpoch(epoch)
            .setPosition(lastPosition)
            .setLastQuery(lastQuery)
            .build());
    queries.forEach(query -> revisions.skipTo(query, epoch));
  }

  /**
   * Undoes the closing of epochs that are still to come, by a start whose clock was ahead. Returns
   * whether there were any.
   */
  boolean reopenFrom(long epoch) {
    long first = Math.max(epoch, highestEpoch + 1);
    lost.replaceAll(
        gap -> gap.toBuilder().setNextEpoch(Math.min(first, gap.getNextEpoch())).build());
    oldestEpoch = Math.min(oldestEpoch, first);
    return revisions.reopenFrom(first);
  }

  void confirm() {
    unconfirmed = null;
  }

  /**
   * Puts every position of an earlier history in the past, where a client that resumes is told of
   * the gap. Positions stay below 2^53, which browsers can count to.
   */
  void skipPositions(long nowMs) {
    long position = StateParts.skip(lastPosition / 1000, nowMs) * 1000;
    tail = new RecentEvents(position + 1);
    lastPosition = position;
    goneThroughPosition = position;
  }

  SavedAnswers save() {
    SavedAnswers.Builder saved =
        SavedAnswers.newBuilder()
            .setLastPosition(lastPosition)
            .setGoneThroughPosition(goneThroughPosition)
            .setDroppedThroughPosition(droppedThroughPosition)
            .setOldestEpoch(oldestEpoch)
            .setHighestEpoch(highestEpoch)
            .addAllLost(lost)
            .setRoster(roster.save())
            .setRevisedSinceTick(revisedSinceTick.toString())
            .addAllSpans(spans.values());
    unconfirmedStart().ifPresent(saved::setUnconfirmed);
    revisions.saveTo(saved);
    return saved.build();
  }

  /** The first epoch in {@code [from, limit)} that got an answer since then, or else the end. */
  private long firstWrittenSince(long sinceMs, long from, long limit) {
    if (limit <= from) {
      return from;
    }
    return spans.subMap(from, limit).values().stream()
        .filter(span -> span.getLastWrittenMs() >= sinceMs)
        .mapToLong(EpochSpan::getEpoch)
        .findFirst()
        .orElse(limit);
  }

  private void note(StreamEvent event, long nowMs) {
    EpochSpan before = spans.get(event.epoch());
    spans.put(
        event.epoch(),
        EpochSpan.newBuilder()
            .setEpoch(event.epoch())
            .setFirstPosition(before == null ? event.position() : before.getFirstPosition())
            .setLastPosition(event.position())
            .setLastWrittenMs(before == null ? nowMs : Math.max(nowMs, before.getLastWrittenMs()))
            .build());
    highestEpoch = Math.max(highestEpoch, event.epoch());
    tail.add(event);
  }
}
