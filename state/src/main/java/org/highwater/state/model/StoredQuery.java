package org.highwater.state.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.plan.Superseded;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.Role;
import org.highwater.state.message.SavedQuery;
import org.highwater.state.message.SavedVersion;
import org.highwater.state.message.Token;

/**
 * A saved query with its versions. Each confirmed version ends with the epoch before the next one
 * begins, so every epoch of the query's life has exactly one. A version that was replaced before it
 * began has no epoch. journal/query-edits.md explains the design.
 *
 * @param versions oldest first, so pending edits come last. The first is always kept, for a retry
 *     of its submission; later ones are kept until their answers expire
 * @param cancelledAtMs 0 while it stands
 * @param endedRules the alert rules that its cancel ended
 */
public record StoredQuery(
    List<QueryVersion> versions, long cancelledAtMs, List<AlertRule> endedRules) {

  /** The idempotency keys of the overview's queries begin so. No header holds a line break. */
  public static final String OVERVIEW_KEY = "\noverview ";

  public StoredQuery {
    versions = List.copyOf(versions);
    endedRules = List.copyOf(endedRules);
  }

  public StoredQuery(QueryVersion first) {
    this(List.of(first), 0, List.of());
  }

  public QueryVersion first() {
    return versions.get(0);
  }

  public QueryVersion newest() {
    return versions.get(versions.size() - 1);
  }

  public Optional<QueryVersion> version(int number) {
    return versions.stream().filter(each -> each.planned().queryVersion() == number).findAny();
  }

  /** The newest version, stretched over all the epochs of the query's life. */
  public PlannedQuery planned() {
    PlannedQuery newest = newest().planned();
    return versions.size() == 1
        ? newest
        : newest
            .withEpochs(first().planned().firstEpoch(), newest.lastEpoch())
            .withPendingEdit(false);
  }

  /** The version that an epoch's answers answer; the newest, if the epoch has no answer kept. */
  public PlannedQuery at(long epoch) {
    return versionAt(epoch).planned();
  }

  /** As {@link #at}, with its receipt. */
  public QueryVersion versionAt(long epoch) {
    return versions.stream()
        .filter(version -> version.planned().isActiveIn(epoch))
        .findAny()
        .orElse(newest());
  }

  public long number() {
    return first().planned().number();
  }

  public String owner() {
    return first().receipt().getOwner();
  }

  public String name() {
    return newest().query().name();
  }

  /** Whether the leader submitted it for an incident. */
  public boolean isFollowUp() {
    return owner().equals(IncidentArchive.FOLLOW_UP_OWNER);
  }

  public boolean isOfTheOverview() {
    return first().receipt().getIdempotencyKey().startsWith(OVERVIEW_KEY);
  }

  public boolean isStanding() {
    return newest().planned().lastEpoch() == PlannedQuery.STANDING;
  }

  public boolean hasPendingEdit() {
    return newest().planned().isPendingEdit();
  }

  public boolean mayBeChangedBy(Token token) {
    return token.getRole() == Role.ADMINISTRATOR || owner().equals(token.getOwner());
  }

  /** Without the edits whose first epoch may still move. */
  public StoredQuery withoutPendingEdits() {
    return hasPendingEdit()
        ? with(versions.stream().filter(each -> !each.planned().isPendingEdit()).toList())
        : this;
  }

  /** With only its first and newest versions. */
  public StoredQuery withoutHistory() {
    return versions.size() <= 2 ? this : with(List.of(first(), newest()));
  }

  /** Without the edits that ended before that epoch, and were replaced before that time. */
  public StoredQuery forgetting(long oldestEpoch, long replacedBeforeMs) {
    int next = 1;
    while (next + 1 < versions.size()
        && versions.get(next).planned().lastEpoch() < oldestEpoch
        && versions.get(next + 1).receipt().getSubmittedAtMs() < replacedBeforeMs) {
      next++;
    }
    List<QueryVersion> kept = new ArrayList<>(versions);
    kept.subList(1, next).clear();
    return with(kept);
  }

  /** The {@linkplain Superseded superseded} versions just before this one, oldest first. */
  public List<PlannedQuery> supersededBefore(PlannedQuery entry) {
    List<PlannedQuery> run = new ArrayList<>();
    Set<Long> measurements = new HashSet<>(Set.of(entry.measurement().id()));
    for (QueryVersion each : versions.reversed()) {
      PlannedQuery earlier = each.planned();
      if (earlier.queryVersion() == entry.queryVersion() - run.size() - 1) {
        measurements.add(earlier.measurement().id());
        if (measurements.size() > 1 + Superseded.MAX_OTHER_MEASUREMENTS) {
          break;
        }
        run.add(earlier);
      }
    }
    return run.reversed();
  }

  public StoredQuery withPendingEdit(QueryVersion edit) {
    List<QueryVersion> all = new ArrayList<>(versions);
    all.add(edit.with(edit.planned().following(newest().planned())));
    return with(all);
  }

  /**
   * Fixes the first epochs of the pending edits, in order and as far as they are delivered. Each
   * begins no sooner than the given epoch, and ends the version before it.
   */
  public StoredQuery confirmingEdits(
      Predicate<PlannedQuery> isDelivered, long earliestEpoch, long planVersion) {
    List<QueryVersion> all = new ArrayList<>(versions);
    for (int i = withoutPendingEdits().versions.size();
        i < all.size() && isDelivered.test(all.get(i).planned());
        i++) {
      QueryVersion before = all.get(i - 1);
      QueryVersion edit =
          all.get(i).postponedTo(Math.max(earliestEpoch, before.planned().firstEpoch()));
      all.set(i - 1, before.endingWith(edit.planned().firstEpoch() - 1, planVersion));
      all.set(i, edit.with(edit.planned().withPendingEdit(false)).continuingWindowOf(before));
    }
    return with(all);
  }

  public StoredQuery raised(Envelope to, long fromEpoch, long planVersion) {
    return with(versions.size() - 1, newest().raised(to, fromEpoch, planVersion));
  }

  /** With another {@link QueryVersion#reserved} for its newest version. */
  public StoredQuery repriced(List<Long> cost) {
    QueryVersion newest = newest();
    Receipt receipt =
        newest.receipt().toBuilder().clearPresentCost().addAllPresentCost(cost).build();
    return with(versions.size() - 1, new QueryVersion(newest.planned(), receipt));
  }

  /** Ends it with this epoch, or just before its newest version would begin if that is later. */
  public StoredQuery cancelled(
      long lastEpoch, long planVersion, long nowMs, List<AlertRule> rules) {
    // Nobody has been promised an answer to a pending edit.
    StoredQuery settled = confirmingEdits(edit -> true, lastEpoch + 1, planVersion);
    QueryVersion newest = settled.newest();
    QueryVersion ended =
        newest.endingWith(Math.max(lastEpoch, newest.planned().firstEpoch() - 1), planVersion);
    return new StoredQuery(settled.with(versions.size() - 1, ended).versions, nowMs, rules);
  }

  /** For a pending query, all of whose edits are pending too. */
  public StoredQuery postponed(long firstEpoch) {
    return with(0, first().postponedTo(firstEpoch));
  }

  /**
   * Has each version begin no later than the epoch given for it. The plan must then be rebased.
   *
   * @param wasTold whether a client may have been told the query's first epoch
   */
  public StoredQuery broughtForward(ToLongFunction<PlannedQuery> firstEpochOf, boolean wasTold) {
    List<QueryVersion> all = new ArrayList<>(versions);
    for (int i = 0; i < all.size(); i++) {
      PlannedQuery planned = all.get(i).planned();
      long epoch =
          Math.max(
              firstEpochOf.applyAsLong(planned),
              i == 0 ? 0 : all.get(i - 1).planned().firstEpoch());
      if (epoch < planned.firstEpoch()) {
        all.set(i, all.get(i).broughtForwardTo(epoch, wasTold && !planned.isPendingEdit()));
        if (i > 0 && !planned.isPendingEdit()) {
          QueryVersion before = all.get(i - 1);
          all.set(i - 1, before.endingWith(epoch - 1, before.planned().changedVersion()));
        }
      }
    }
    return with(all);
  }

  public StoredQuery rebased(long planVersion) {
    return with(
        versions.stream()
            .map(each -> each.with(each.planned().withPlanVersions(planVersion, planVersion)))
            .toList());
  }

  /** From a backup: its newest version starts with this epoch, and the others have no epoch. */
  public StoredQuery restarted(long firstEpoch) {
    List<QueryVersion> all = new ArrayList<>();
    for (QueryVersion each : versions) {
      long lastEpoch = all.size() + 1 == versions.size() ? PlannedQuery.STANDING : firstEpoch - 1;
      QueryVersion dated =
          all.isEmpty() || each.planned().isPendingEdit() ? each : each.notingOriginalFirstEpoch();
      all.add(
          dated
              .with(each.planned().withEpochs(firstEpoch, lastEpoch).withPendingEdit(false))
              .inheriting(0));
    }
    return with(all);
  }

  /** The most that it takes of a plan that is valid from this epoch. */
  public long bytesInPlan(long validFromEpoch) {
    long bytes = newest().planned().lastEpoch() >= validFromEpoch ? bytesOfCancel() : 0;
    for (QueryVersion version : versions) {
      bytes += version.planned().lastEpoch() >= validFromEpoch ? version.savedBytes() : 0;
    }
    return bytes;
  }

  /** What the time of its cancel takes when saved, beside its versions. */
  private int bytesOfCancel() {
    return isStanding()
        ? 0
        : SavedQuery.newBuilder().setCancelledAtMs(cancelledAtMs).build().getSerializedSize();
  }

  public SavedQuery save() {
    SavedVersion first = first().save();
    return SavedQuery.newBuilder()
        .setPlanned(first.getPlanned())
        .setName(first.getName())
        .setReceipt(first.getReceipt())
        .setCancelledAtMs(cancelledAtMs)
        .addAllEdits(versions.stream().skip(1).map(QueryVersion::save).toList())
        .addAllEndedRules(endedRules)
        .build();
  }

  public static StoredQuery load(SavedQuery saved) {
    List<QueryVersion> all = new ArrayList<>();
    all.add(
        QueryVersion.load(
            SavedVersion.newBuilder()
                .setPlanned(saved.getPlanned())
                .setName(saved.getName())
                .setReceipt(saved.getReceipt())
                .build()));
    saved.getEditsList().forEach(edit -> all.add(QueryVersion.load(edit)));
    return new StoredQuery(all, saved.getCancelledAtMs(), saved.getEndedRulesList());
  }

  private StoredQuery with(int index, QueryVersion changed) {
    List<QueryVersion> all = new ArrayList<>(versions);
    all.set(index, changed);
    return with(all);
  }

  private StoredQuery with(List<QueryVersion> others) {
    return new StoredQuery(others, cancelledAtMs, endedRules);
  }
}
