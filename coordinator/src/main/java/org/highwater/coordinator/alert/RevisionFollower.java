package org.highwater.coordinator.alert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.coordinator.route.RouteEvidence;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.query.Query;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AlertState;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.OpenEpoch;
import org.highwater.state.message.RosterEntry;
import org.highwater.state.model.SwitchRoster;
import org.jspecify.annotations.Nullable;

/**
 * Reads one rule's answers and revisions in the order of publication, and decides which revision of
 * each epoch its {@link AlertTracker} takes as final.
 *
 * <p>An answer is final once it lacks nobody who is awaited, or once no revision is due any more.
 * The {@link SwitchRoster} says which switches are in service, and whether their reports may take
 * 40 or 100 s. Of those, the ones that take part in this query are awaited: the contributors of the
 * previous final answer and of any revision since. So a switch whose exporter is 20 s behind is
 * waited for in every epoch, and one that has died is waited for once. Until then an epoch is open:
 * its answer can raise a key's alert, but resolves nothing and is not called degraded. A revision
 * of a final epoch can still raise a key's alert.
 *
 * <p>For a window all of this goes by its last epoch, since only reports of that epoch revise it.
 *
 * <p>The order of publication and the roster are the same on every coordinator, and no clock is
 * read, so any coordinator can carry on from {@link #progress} with the same result.
 */
final class RevisionFollower
    implements AlertTracker.Evidence, RouteEvidence.OwnAnswers, WholeNetworkShare.History {

  /** After an outage, switches are asked for the reports of this many epochs at once. */
  static final int REVISED_EPOCHS = 64;

  /** A silent switch's reports may come for every epoch of its claim. */
  private static final int REMEMBERED_EPOCHS =
      REVISED_EPOCHS + Epochs.LONGEST_CLAIM_MS / Epochs.LENGTH_MS;

  /** The query's published answers. Each method gives null for one that is not kept. */
  interface Answers {
    @Nullable Answer read(long epoch, int revision);

    @Nullable Coverage coverage(long epoch, int revision);

    SwitchRoster roster();
  }

  private record Revision(long epoch, int number, boolean isComplete) {}

  private final AlertRule rule;
  private final AlertTracker tracker;
  private final Answers stored;
  private final long firstEpoch;
  private final long lastEpoch;
  private final NavigableMap<Long, Integer> finalRevisions = new TreeMap<>();
  private final NavigableMap<Long, Integer> openRevisions = new TreeMap<>();
  private final Map<Long, Answer> parsed = new HashMap<>();

  // These two hold only until the next answer, which may show more of the network.
  private final Map<Revision, Predicate<ListedKey>> proofs = new HashMap<>();
  private final Map<Long, Set<String>> alarmingKeys = new HashMap<>();

  private @Nullable DeviceSet awaited;

  /**
   * @param lastEpoch of the rule or of its query, whichever ends first
   */
  RevisionFollower(
      AlertRule rule, Query query, AlertProgress from, long lastEpoch, Answers stored) {
    this.rule = rule;
    this.tracker = new AlertTracker(rule, query, from, this);
    this.stored = stored;
    this.firstEpoch = rule.getFirstEpoch();
    this.lastEpoch = lastEpoch;
    from.getRevisedEpochsList().forEach(one -> noteFinal(one.getEpoch(), one.getRevision()));
    from.getOpenEpochsList()
        .forEach(open -> openRevisions.put(open.getEpoch(), open.getRevision()));
    awaited = from.hasAwaited() ? DeviceSet.parse(from.getAwaited()) : null;
  }

  /** The first epoch whose answer is not final yet. */
  long nextEpoch() {
    return tracker.nextEpoch();
  }

  List<Alert> firing() {
    return tracker.firing();
  }

  AlertProgress.Builder progress() {
    AlertProgress.Builder progress = tracker.progress().toBuilder();
    openRevisions.forEach(
        (epoch, revision) ->
            progress.addOpenEpochs(OpenEpoch.newBuilder().setEpoch(epoch).setRevision(revision)));
    finalRevisions.forEach(
        (epoch, revision) ->
            progress.addRevisedEpochs(
                OpenEpoch.newBuilder().setEpoch(epoch).setRevision(revision)));
    return awaited == null ? progress : progress.setAwaited(awaited.toString());
  }

  /** Passes over answers that can no longer be read. */
  void skipTo(long epoch) {
    tracker.skipTo(epoch);
    openRevisions.headMap(epoch).clear();
  }

  /** Notes an answer from before the rule's first, which raises nothing but shows the network. */
  void acceptEarlier(long epoch, int revision) {
    noteFinal(epoch, revision);
  }

  /** Returns the alerts that fire or are resolved with this answer or revision. */
  List<Alert> accept(Answer answer) {
    proofs.clear();
    alarmingKeys.clear();
    if (answer.revision() > 0 && awaited != null) {
      awaited = awaited.plus(reporters(answer));
    }
    if (answer.epoch() < nextEpoch()) {
      noteFinal(answer.epoch(), answer.revision());
      return answer.revision() == 0
          ? List.of()
          : tracker.acceptLate(
              answer, stored.read(answer.epoch(), answer.revision() - 1), this::latestFinal);
    }
    openRevisions.put(answer.epoch(), answer.revision());
    parsed.put(answer.epoch(), answer);
    List<Alert> news = acceptFinalAnswers(this::isFinal);
    if (answer.epoch() >= nextEpoch()) {
      news.addAll(tracker.preview(answer, this::open));
    }
    return news;
  }

  /** Returns the alert that fires with this notice, if any. */
  Optional<Alert> accept(Notices.Notice notice) {
    return notice.epoch() <= lastEpoch ? tracker.accept(notice) : Optional.empty();
  }

  /** Takes over an alert that an earlier leader fired on a notice, if it would fire now too. */
  Optional<Alert> adopt(AlertTrack early) {
    return accept(
        new Notices.Notice(
            early.getSinceEpoch(),
            early.getKeyPartsList(),
            early.getLower(),
            early.getThreshold()));
  }

  /**
   * Resolves everything if every epoch has its answer. Call it only at the end of the stream, since
   * an earlier leader may have read that far.
   *
   * @param mayBeRevised whether the last epoch is unfinished. If it also lacks a switch, the alerts
   *     wait as long as for any other revision, and the rule goes on reading after their end.
   */
  List<Alert> finishIfEnded(boolean mayBeRevised, long presentEpoch) {
    boolean awaitsRevisions = mayBeRevised && lacksSwitchesAtTheEnd();
    if (awaitsRevisions && presentEpoch <= lastEpoch + openEpochs()) {
      return List.of();
    }
    List<Alert> news = new ArrayList<>();
    if (openRevisions.containsKey(lastEpoch)) {
      if (AlertState.isStanding(rule)) {
        news.addAll(acceptFinalAnswers(answer -> true));
      } else if (openRevisions.headMap(lastEpoch).size() == lastEpoch - nextEpoch()) {
        // Revisions are still due, and what the open answers prove has been raised already.
        skipTo(lastEpoch + 1);
      }
    }
    if (nextEpoch() > lastEpoch) {
      news.addAll(awaitsRevisions ? tracker.resolveAll() : tracker.finish());
    }
    return news;
  }

  /** Whether a revision could still add a switch to one of the last answers. */
  private boolean lacksSwitchesAtTheEnd() {
    long oldestEpoch = lastEpoch - openEpochs();
    for (long epoch = lastEpoch; epoch >= oldestEpoch; epoch--) {
      Answer answer = epoch < nextEpoch() ? latestFinal(epoch) : open(epoch);
      if (answer != null && !answer.missingInLastEpoch().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has caught up with the answers that can have been final by now. */
  boolean isCurrentAt(long presentEpoch) {
    return nextEpoch() >= presentEpoch - openEpochs() - 2;
  }

  /** The keys that revisable answers list, as far as those are still open. */
  Set<String> keysOpenAt(long presentEpoch) {
    Set<String> keys = new HashSet<>();
    for (long epoch : openRevisions.tailMap(presentEpoch - openEpochs()).keySet()) {
      Answer answer = open(epoch);
      if (answer != null) {
        answer.keys().forEach(listed -> keys.add(tracker.keyOf(listed)));
      }
    }
    return keys;
  }

  /**
   * Whether the key was last listed this long ago, and its flood is over for all that the answers
   * show: the switches that listed it have reported a later epoch, or are overdue.
   *
   * @param shownEpochs how much later that epoch must be
   */
  boolean hasBeenGoneFor(int epochs, int shownEpochs, AlertTrack track, long presentEpoch) {
    long overdueEpoch = presentEpoch - Math.max(epochs, Epochs.MAX_REVISABLE_EPOCHS) - 2;
    long listedEpoch = Math.max(newestEpoch(), track.getListedEpoch());
    while (listedEpoch > track.getListedEpoch()
        && listedEpoch >= overdueEpoch
        && !alarmingKeysAt(listedEpoch).contains(track.getKey())) {
      listedEpoch--;
    }
    if (listedEpoch < overdueEpoch) {
      return true;
    } else if (listedEpoch + epochs >= presentEpoch) {
      return false;
    }
    Answer listing = latest(listedEpoch);
    for (long epoch = listedEpoch + shownEpochs;
        listing != null && epoch <= newestEpoch();
        epoch++) {
      Answer later = latest(epoch);
      if (later != null && unheard(later).intersect(listing.contributorsOfLastEpoch()).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean holdsForWholeNetwork(ListedKey key, Answer answer) {
    return answer.total() == null
        || proofs
            .computeIfAbsent(
                new Revision(answer.epoch(), answer.revision(), isComplete(answer.epoch())),
                unread -> proofBy(answer))
            .test(key);
  }

  private Predicate<ListedKey> proofBy(Answer answer) {
    Coverage own = stored.coverage(answer.epoch(), answer.revision());
    return own == null
        ? key -> false
        : WholeNetworkShare.provedBy(answer, own, this, stored.roster());
  }

  @Override
  public boolean isListedLater(String key) {
    return openRevisions.tailMap(nextEpoch(), false).keySet().stream()
        .anyMatch(epoch -> alarmingKeysAt(epoch).contains(key));
  }

  private Set<String> alarmingKeysAt(long epoch) {
    return alarmingKeys.computeIfAbsent(epoch, unread -> tracker.alarmingKeys(latest(epoch)));
  }

  @Override
  public boolean isComplete(long epoch) {
    Answer answer = open(epoch);
    return epoch < nextEpoch() || (answer != null && isFinal(answer));
  }

  @Override
  public long newestEpoch() {
    return openRevisions.isEmpty() ? nextEpoch() - 1 : openRevisions.lastKey();
  }

  private List<Alert> acceptFinalAnswers(Predicate<Answer> isFinal) {
    List<Alert> news = new ArrayList<>();
    for (Answer next;
        nextEpoch() <= lastEpoch && (next = open(nextEpoch())) != null && isFinal.test(next); ) {
      DeviceSet lost = awaited == null ? DeviceSet.EMPTY : awaited.intersect(unheard(next));
      news.addAll(tracker.accept(next, lost));
      awaited = reporters(next);
      noteFinal(next.epoch(), next.revision());
      openRevisions.remove(next.epoch());
      parsed.remove(next.epoch());
    }
    return news;
  }

  private boolean isFinal(Answer answer) {
    return entriesOfUnheard(answer).allMatch(RevisionFollower::isOutOfService)
        || (awaited != null && !awaited.isEmpty() && unheard(answer).intersect(awaited).isEmpty())
        || openRevisions.lastKey() >= answer.epoch() + openEpochs();
  }

  /**
   * A switch that was left out for want of samples has reported, and shows that it has no flood.
   */
  private static DeviceSet reporters(Answer answer) {
    return answer.contributorsOfLastEpoch().plus(answer.leftOut());
  }

  static DeviceSet unheard(Answer answer) {
    return answer.missingInLastEpoch().minus(answer.leftOut());
  }

  /** How long a revision is waited for. It is longer while an answer lacks a router's exports. */
  private int openEpochs() {
    boolean awaitsExports =
        Stream.of(open(nextEpoch()), latest(newestEpoch()))
            .filter(Objects::nonNull)
            .flatMap(this::entriesOfUnheard)
            .filter(entry -> !isOutOfService(entry))
            .anyMatch(entry -> entry.getWaitsForExports() || entry.getStarting());
    return awaitsExports ? Epochs.MAX_REVISABLE_EPOCHS : Epochs.revisableEpochs(0);
  }

  /** A switch that no tick has named yet is taken to be prompt. */
  private Stream<RosterEntry> entriesOfUnheard(Answer answer) {
    return unheard(answer).stream()
        .mapToObj(device -> stored.roster().at(device, newestEpoch()))
        .map(entry -> Objects.requireNonNullElse(entry, RosterEntry.getDefaultInstance()));
  }

  private static boolean isOutOfService(RosterEntry entry) {
    return entry.getState() == RosterEntry.State.OUT_OF_SERVICE;
  }

  private void noteFinal(long epoch, int revision) {
    if (revision > 0) {
      finalRevisions.put(epoch, revision);
    }
    if (finalRevisions.size() > REMEMBERED_EPOCHS) {
      finalRevisions.pollFirstEntry();
    }
  }

  /**
   * What was read of it, and not what is stored by now, so that every leader sees the same. It is
   * -1 if nothing was.
   */
  @Override
  public int latestRevision(long epoch) {
    return epoch < nextEpoch()
        ? finalRevisions.getOrDefault(epoch, 0)
        : openRevisions.getOrDefault(epoch, -1);
  }

  @Override
  public List<Coverage> coverageOf(long epoch) {
    int latest = latestRevision(epoch);
    return IntStream.rangeClosed(0, latest)
        .filter(revision -> revision == 0 || revision == latest)
        .mapToObj(revision -> stored.coverage(epoch, revision))
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public @Nullable Answer latest(long epoch) {
    return epoch < nextEpoch() ? stored.read(epoch, latestRevision(epoch)) : open(epoch);
  }

  @Override
  public @Nullable Answer latestFinal(long epoch) {
    return epoch < firstEpoch ? null : latest(epoch);
  }

  /** The latest revision that has been accepted; null if none has, or if the epoch is final. */
  private @Nullable Answer open(long epoch) {
    Integer revision = openRevisions.get(epoch);
    return revision == null ? null : parsed.computeIfAbsent(epoch, e -> stored.read(e, revision));
  }
}
