package org.highwater.state.machine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.highwater.core.answer.EarlyNotice;
import org.highwater.core.budget.CapacityClaim;
import org.highwater.core.budget.Cost;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.plan.Superseded;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.Command;
import org.highwater.state.message.Delivered;
import org.highwater.state.message.Edit;
import org.highwater.state.message.ListClaim;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.QueryCost;
import org.highwater.state.message.RaiseEnvelopes;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.RotateSecret;
import org.highwater.state.message.SavedList;
import org.highwater.state.message.SavedQueries;
import org.highwater.state.message.Submit;
import org.highwater.state.message.Token;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.Allowance;
import org.highwater.state.model.PublicNames;
import org.highwater.state.model.QueryTotals;
import org.highwater.state.model.QueryVersion;
import org.highwater.state.model.QuotaUse;
import org.highwater.state.model.StoredList;
import org.highwater.state.model.StoredQuery;
import org.jspecify.annotations.Nullable;

/** The queries, and the plan that follows from them. Any thread may call the public methods. */
public final class QueryState {

  /** How many idempotency keys with a 422 the first release kept. */
  private static final int MAX_REFUSED_KEYS = 10_000;

  /** The contract's 10 s from an acknowledgement to the first epoch, less a margin for clocks. */
  private static final long LATEST_START_MS = 9_500;

  /**
   * An hour. Under a longer retention, ended follow-ups would take the room of operators' queries.
   */
  private static final int FOLLOW_UP_EPOCHS = 720;

  /** Before this wire version, a former limit holds for every window by its column. */
  private static final int OWN_LIMITS_FROM_WIRE_VERSION = 10;

  private record RetryKey(String owner, String idempotencyKey) {
    static RetryKey of(Receipt receipt) {
      return new RetryKey(receipt.getOwner(), receipt.getIdempotencyKey());
    }
  }

  private final Map<Long, StoredQuery> byNumber = new ConcurrentSkipListMap<>();
  private final Map<RetryKey, Long> byRetryKey = new ConcurrentHashMap<>();

  /** The numbers of the queries that wait for the switches. */
  private final Set<Long> pending = new ConcurrentSkipListSet<>();

  /** The numbers of the queries with an edit that waits for the switches. */
  private final Set<Long> beingEdited = new ConcurrentSkipListSet<>();

  /** The first release's refusals. Later ones are among the {@link Outcomes}. */
  private final Map<RetryKey, Receipt> refused = new LinkedHashMap<>();

  final QueryTotals totals = new QueryTotals();

  /** By the number of each query in the plan. These two follow the plan. */
  private final Map<Long, Cost> reservedCosts = new HashMap<>();

  private long planBytes;

  public final SecretRotation rotation;
  private final PrefixListState lists;
  private long version;
  private long baseVersion;
  private long validFromEpoch;

  /** Of the last change of a list that needed room. Claims from before it did not see that. */
  private long costlyListVersion;

  private int switches;
  private volatile long lastNumber;

  /** Queries and edits share the ids of the plan's entries, so the last is their sum. */
  private long edits;

  /**
   * The queries up to this one share all their former limits, as an earlier release has them do.
   * Counting one in two ways would restart its window. It is the largest long during the upgrade.
   */
  private long lastQueryBeforeUpgrade;

  @SuppressWarnings("NullAway.Init")
  private Plan plan;

  QueryState(SavedQueries saved, int switches, int wireVersion) {
    lastQueryBeforeUpgrade =
        wireVersion < OWN_LIMITS_FROM_WIRE_VERSION
            ? Long.MAX_VALUE
            : saved.getLastQueryBeforeUpgrade();
    this.switches = switches;
    rotation = new SecretRotation(saved);
    version = saved.getVersion();
    baseVersion = saved.getBaseVersion();
    validFromEpoch = saved.getValidFromEpoch();
    lastNumber = saved.getLastNumber();
    edits = saved.getEdits();
    costlyListVersion = saved.getCostlyListVersion();
    lists =
        new PrefixListState(
            saved.getListsList(), saved.getSupersededListsList(), saved.getLateStartsList());
    saved.getRefusedList().forEach(receipt -> refused.put(RetryKey.of(receipt), receipt));
    saved.getQueriesList().forEach(query -> put(StoredQuery.load(query)));
    pending.addAll(saved.getPendingList());
    replan();
  }

  /** A copy to try submissions on. It shares the secrets, which those only read. */
  QueryState(QueryState original) {
    switches = original.switches;
    rotation = original.rotation;
    lists = new PrefixListState(original.lists);
    version = original.version;
    baseVersion = original.baseVersion;
    validFromEpoch = original.validFromEpoch;
    lastNumber = original.lastNumber;
    edits = original.edits;
    lastQueryBeforeUpgrade = original.lastQueryBeforeUpgrade;
    plan = original.plan;
    planBytes = original.planBytes;
    original.byNumber.values().forEach(this::put);
  }

  public PrefixListState lists() {
    return lists;
  }

  public Optional<StoredQuery> find(long number) {
    return Optional.ofNullable(byNumber.get(number));
  }

  /** Empty while it is pending, when its first epoch may still move. Pending edits are left out. */
  public Optional<StoredQuery> findConfirmed(long number) {
    // In this order, since the log's thread may add it or confirm it in between.
    return find(number).isEmpty() || isPending(number)
        ? Optional.empty()
        : find(number).map(StoredQuery::withoutPendingEdits);
  }

  /** The query of a notice. Empty if switches measured it in an epoch that it will not answer. */
  public Optional<Query> findAskerOf(EarlyNotice notice) {
    return findConfirmed(notice.query())
        .flatMap(stored -> stored.version(notice.version()))
        .filter(version -> version.planned().isActiveIn(notice.epoch()))
        .map(QueryVersion::query);
  }

  /**
   * Whether a saved query still waits for the switches. Until they confirm it, it has no answers.
   */
  boolean isPending(long number) {
    return pending.contains(number);
  }

  /** Whether some pending query, edit or list waits for no more than this. */
  public boolean waitsFor(Delivered delivered) {
    return !queriesDeliveredBy(delivered).isEmpty()
        || !editsDeliveredBy(delivered).isEmpty()
        || !lists.deliveredBy(delivered.getListsVersion()).isEmpty();
  }

  private List<StoredQuery> queriesDeliveredBy(Delivered delivered) {
    return pending.stream()
        .flatMap(number -> find(number).stream())
        .filter(query -> isCovered(query.first().planned(), delivered))
        .toList();
  }

  /** The confirmed queries whose oldest pending edit has reached the switches. */
  private List<StoredQuery> editsDeliveredBy(Delivered delivered) {
    return beingEdited.stream()
        .filter(number -> !isPending(number))
        .flatMap(number -> find(number).stream())
        .filter(
            query ->
                query.versions().stream()
                    .map(QueryVersion::planned)
                    .filter(PlannedQuery::isPendingEdit)
                    .limit(1)
                    .anyMatch(edit -> isCovered(edit, delivered)))
        .toList();
  }

  private boolean isCovered(PlannedQuery entry, Delivered delivered) {
    return entry.addedVersion() <= delivered.getPlanVersion()
        && lists.lastIdUsedBy(entry) <= delivered.getListsVersion();
  }

  /**
   * Fixes the first epochs of what was pending.
   *
   * @param queriesFromEpoch the first that no switch had begun when all had the queries
   * @param listsFromEpoch the first for which all can still be told of a change
   */
  void confirm(Delivered delivered, long queriesFromEpoch, long listsFromEpoch, long nowMs) {
    List<StoredQuery> queries = queriesDeliveredBy(delivered);
    List<StoredQuery> late =
        queries.stream().filter(each -> each.planned().firstEpoch() < queriesFromEpoch).toList();
    List<StoredList> versions = lists.deliveredBy(delivered.getListsVersion());
    if (!late.isEmpty() || !versions.isEmpty()) {
      raiseVersion(nowMs);
      late.forEach(query -> put(query.postponed(queriesFromEpoch)));
      versions.forEach(list -> lists.start(list, Math.max(list.earliestEpoch(), listsFromEpoch)));
      replan();
    }
    queries.forEach(query -> pending.remove(query.number()));
    List<StoredQuery> edited = editsDeliveredBy(delivered);
    if (!edited.isEmpty()) {
      raiseVersion(nowMs);
      for (StoredQuery query : edited) {
        put(query.confirmingEdits(edit -> isCovered(edit, delivered), queriesFromEpoch, version));
      }
      replan();
    }
  }

  /** Has the pending queries up to this number begin no sooner than that epoch. */
  void postponePending(long lastQuery, long epoch, long nowMs) {
    List<StoredQuery> early =
        pending.stream()
            .filter(number -> number <= lastQuery)
            .flatMap(number -> find(number).stream())
            .filter(query -> query.planned().firstEpoch() < epoch)
            .toList();
    if (!early.isEmpty()) {
      raiseVersion(nowMs);
      early.forEach(query -> put(query.postponed(epoch)));
      replan();
    }
  }

  public Optional<StoredQuery> submittedWith(String owner, String idempotencyKey) {
    return Optional.ofNullable(byRetryKey.get(new RetryKey(owner, idempotencyKey)))
        .flatMap(this::find);
  }

  /** Whether a query with this number is cancelled and past retention. */
  public boolean isForgotten(long number) {
    return number <= lastNumber && !byNumber.containsKey(number);
  }

  /** Whether a refusal that rests on this version of the plan may be out of date. */
  public boolean hasFreedCapacitySince(long planVersion) {
    return byNumber.values().stream()
        .filter(query -> !query.isStanding() || query.versions().size() > 1)
        .anyMatch(query -> query.newest().planned().changedVersion() > planVersion);
  }

  /** By rising number, with the cancelled ones that are still kept. */
  public List<StoredQuery> all() {
    return List.copyOf(byNumber.values());
  }

  /** The numbers of the overview's standing queries, rising. */
  public List<Long> overview() {
    return byNumber.values().stream()
        .filter(query -> query.isStanding() && query.isOfTheOverview())
        .map(StoredQuery::number)
        .toList();
  }

  public QuotaUse quotaUseOf(String owner) {
    return totals.quotaUseOf(owner);
  }

  /** What this token's quota leaves for a new query. */
  public Allowance allowanceOf(Token token) {
    return quotaUseOf(token.getOwner()).forNewQuery(token);
  }

  /** What this token's quota leaves for the next version of a query, beside its owner's others. */
  public Allowance allowanceOf(Token token, StoredQuery edited) {
    return quotaUseOf(edited.owner()).forEdit(token, edited);
  }

  /** Who holds each name now. */
  public PublicNames publicNames() {
    return new PublicNames(byNumber.values());
  }

  Plan plan() {
    return plan;
  }

  /** For each query of the plan, the most of each budget that a version has reserved. */
  Map<Long, Cost> reservedCosts() {
    return Collections.unmodifiableMap(new HashMap<>(reservedCosts));
  }

  long planBytes() {
    return planBytes;
  }

  long lastNumber() {
    return lastNumber;
  }

  private void countInPlan(StoredQuery query) {
    planBytes += query.bytesInPlan(validFromEpoch);
    reservedCosts.put(query.number(), reservedCostsOf(query));
  }

  private Cost reservedCostsOf(StoredQuery query) {
    Cost most = Cost.NONE;
    for (QueryVersion each : query.versions()) {
      if (each.planned().lastEpoch() >= validFromEpoch) {
        most = most.max(each.reserved());
      }
    }
    return most;
  }

  /** Whether the first release saved this key or refused it, or a later one saved it. */
  boolean knows(String owner, String idempotencyKey) {
    RetryKey key = new RetryKey(owner, idempotencyKey);
    return byRetryKey.containsKey(key) || refused.containsKey(key);
  }

  /**
   * Returns the earlier query if this is a retry.
   *
   * @param limits null for a command of the first release
   * @param foreseen how many of the newest queries are of its batch, and were priced before it
   */
  StoredQuery submit(
      Command command,
      Token token,
      long firstEpoch,
      long nowMs,
      @Nullable SizeLimits limits,
      long foreseen) {
    Submit submit = command.getSubmit();
    Query query = QueryJson.parse(submit.getQueryJson().toByteArray());
    Receipt receipt =
        submit.getReceipt().toBuilder().setOwner(token.getOwner()).setSubmittedAtMs(nowMs).build();
    Optional<StoredQuery> earlier = submittedWith(token.getOwner(), receipt.getIdempotencyKey());
    if (earlier.isPresent()) {
      if (!earlier.get().first().isRepeatedBy(query, receipt.getBodyDigest())) {
        throw new CommandRejectedException(
            Code.CONFLICT, "this Idempotency-Key was used for a different query");
      }
      return earlier.get();
    }
    boolean refusedBefore = refused.containsKey(RetryKey.of(receipt));
    if (submit.getRefused() && !refusedBefore) {
      requireNoRoomFreedSince(submit.getAssessedPlanVersion());
      if (limits == null) {
        refused.put(RetryKey.of(receipt), receipt);
      }
      if (refused.size() > MAX_REFUSED_KEYS) {
        refused.remove(refused.keySet().iterator().next());
      }
    }
    if (submit.getRefused() || refusedBefore) {
      throw refusedBefore(refused.getOrDefault(RetryKey.of(receipt), receipt).getExceededBudget());
    }
    requireWithin(allowanceOf(token), receipt.getShare());
    if (limits == null
        && !token.getUnlimited()
        && firstReleaseBytesOf(token.getOwner()) > SizeLimits.MAX_MEMORY_PER_OWNER_BYTES) {
      throw SizeLimits.overQuota(token);
    }
    requireClaimHolds(submit, query, plan, command.getCaller().getRules(), foreseen);
    long listsFromEpoch = listsInForceFrom(query, firstEpoch, nowMs);
    long number = lastNumber + 1;
    long addedVersion = nextVersion(nowMs);
    long entryId = number + edits;
    PlannedQuery planned =
        new PlannedQuery(
            number,
            query,
            AdmissionCodec.measurement(submit, query, entryId, plan),
            AdmissionCodec.envelope(submit, plan),
            Math.max(listsFromEpoch, validFromEpoch),
            PlannedQuery.STANDING,
            addedVersion,
            addedVersion,
            entryId,
            1,
            false);
    boolean nameTaken =
        command.getCaller().getRules() >= 5 && totals.isNameTaken(query.name(), token.getOwner());
    StoredQuery stored =
        new StoredQuery(
            new QueryVersion(planned, receipt.toBuilder().setNameTaken(nameTaken).build()));
    if (limits != null) {
      limits.requireRoomFor(stored.first(), token);
    }
    version = addedVersion;
    if (command.getAwaitsSwitches()) {
      pending.add(number);
    }
    put(stored);
    // Only now, or a reader could take the new query for a forgotten one.
    lastNumber = number;
    List<PlannedQuery> queries = new ArrayList<>(plan.queries());
    queries.add(planned);
    countInPlan(stored);
    setPlan(queries, plan.superseded().queries());
    return stored;
  }

  /** Saves the query's next version, which is pending until {@link #confirm}. */
  StoredQuery edit(Command command, Token token, long firstEpoch, long nowMs, SizeLimits limits) {
    Edit edit = command.getEdit();
    StoredQuery stored = changeableBy(token, edit.getQuery());
    if (!stored.isStanding()) {
      throw new CommandRejectedException(
          Code.CONFLICT, QueryIds.of(stored.number()) + " is cancelled");
    }
    QueryVersion base = stored.newest();
    if (base.planned().queryVersion() != edit.getBaseVersion()
        || edit.getSubmit().getAssessedPlanVersion() < baseVersion) {
      throw new CommandRejectedException(Code.CAPACITY_CHANGED, "another edit came first");
    }
    Submit submit = edit.getSubmit();
    Query query = QueryJson.parse(submit.getQueryJson().toByteArray());
    if (submit.getRefused()) {
      requireNoRoomFreedSince(submit.getAssessedPlanVersion());
      throw refusedBefore(submit.getReceipt().getExceededBudget());
    }
    long entryId = lastNumber + edits + 1;
    Measurement measurement = base.planned().measurement();
    Envelope envelope = base.planned().envelope();
    Receipt price = base.receipt();
    if (!edit.getKeepsReservation()) {
      Plan others = plan.asIfCancelled(stored.number());
      price = submit.getReceipt();
      requireWithin(allowanceOf(token, stored), price.getShare());
      requireClaimHolds(submit, query, others, command.getCaller().getRules(), 0);
      measurement = AdmissionCodec.measurement(submit, query, entryId, others);
      envelope = AdmissionCodec.envelope(submit, others);
    }
    long addedVersion = nextVersion(nowMs);
    QueryVersion next =
        new QueryVersion(
            new PlannedQuery(
                stored.number(),
                query,
                measurement,
                envelope,
                Math.max(listsInForceFrom(query, firstEpoch, nowMs), validFromEpoch),
                PlannedQuery.STANDING,
                addedVersion,
                addedVersion,
                entryId,
                edit.getBaseVersion() + 1,
                true),
            Receipt.newBuilder()
                .setOwner(stored.owner())
                .setSubmittedAtMs(nowMs)
                .addAllCost(price.getCostList())
                .addAllPresentCost(price.getPresentCostList())
                .setColumnFromEpoch(columnFromEpoch(base, query, firstEpoch))
                .setShare(price.getShare())
                .addAllWarnings(submit.getReceipt().getWarningsList())
                .setNameTaken(totals.isNameTaken(query.name(), stored.owner()))
                .setChosenThreshold(submit.getReceipt().getChosenThreshold())
                .setChosenEpsilon(submit.getReceipt().getChosenEpsilon())
                .build());
    limits.requireRoomFor(next, token);
    version = addedVersion;
    edits++;
    StoredQuery edited = stored.withPendingEdit(next);
    put(edited);
    replan();
    return edited;
  }

  private static void requireWithin(Allowance allowance, double share) {
    Optional<String> violation = allowance.violation(share);
    if (violation.isPresent()) {
      throw new CommandRejectedException(Code.OVER_QUOTA, violation.get());
    }
  }

  private void requireNoRoomFreedSince(long planVersion) {
    if (hasFreedCapacitySince(planVersion)) {
      throw new CommandRejectedException(Code.CAPACITY_CHANGED, "room has been freed");
    }
  }

  private void requireClaimHolds(
      Submit submit, Query query, Plan beside, int rules, long foreseen) {
    if (!holds(AdmissionCodec.of(submit), beside, foreseen)
        || (rules >= 3 && listsChangedSince(submit.getAssessedPlanVersion(), query))) {
      throw new CommandRejectedException(Code.CAPACITY_CHANGED, "other queries took the room");
    }
  }

  private boolean holds(CapacityClaim claim, Plan beside, long foreseen) {
    return claim.planVersion() >= costlyListVersion
        && claim.holds(
            beside,
            other ->
                other > lastNumber - foreseen
                    ? Cost.NONE
                    : requireNonNull(byNumber.get(other)).newest().cost());
  }

  private boolean listsChangedSince(long planVersion, Query query) {
    List<String> used = query.listNames();
    return plan.lists().stream()
        .anyMatch(list -> list.id() > planVersion && used.contains(list.name()));
  }

  static CommandRejectedException refusedBefore(String budget) {
    return new CommandRejectedException(repeatedRefusal(budget));
  }

  /** Of a refusal, only the budget is remembered. */
  static Outcome repeatedRefusal(String budget) {
    return Outcome.newBuilder()
        .setCode(Code.REFUSED)
        .setDetail(
            "It did not fit when it was sent with this Idempotency-Key. Use a new key to ask again.")
        .setExceededBudget(budget)
        .build();
  }

  /**
   * The first epoch, from the given one on, in which all of the query's prefix lists are in force.
   */
  private long listsInForceFrom(Query query, long firstEpoch, long nowMs) {
    long all = firstEpoch;
    for (String name : query.listNames()) {
      long from = lists.inForceFrom(name);
      long tooLateMs = Epochs.startMs(from) - nowMs - LATEST_START_MS;
      if (from > firstEpoch && tooLateMs > 0) {
        throw new CommandRejectedException(
            Code.CONFLICT,
            "the prefix list "
                + name
                + " is still being sent to the switches: submit the query again in "
                + (tooLateMs / 1_000 + 1)
                + " s");
      }
      all = Math.max(all, from);
    }
    return all;
  }

  void putList(Command command, Token token, PrefixListState.Circumstances when) {
    SavedList request = command.getPutList();
    ListClaim claim = command.getListClaim();
    boolean needsRoom = claim.getFreeCapacityCount() > 0;
    if (command.hasListClaim()
        && (hasNewUserSince(claim.getAssessedPlanVersion(), request.getName())
            || (needsRoom && !holds(AdmissionCodec.of(claim), plan, 0)))) {
      throw new CommandRejectedException(Code.CAPACITY_CHANGED, "other changes took the room");
    }
    if (lists.put(request, token, nextVersion(when.nowMs()), when)) {
      raiseVersion(when.nowMs());
      costlyListVersion = needsRoom ? version : costlyListVersion;
      reprice(claim.getCostsList(), claim.getAssessedPlanVersion());
      replan();
    }
  }

  /** Whether a query that uses the list has been saved, or given a larger envelope. */
  private boolean hasNewUserSince(long planVersion, String list) {
    return plan.queries().stream()
        .filter(query -> query.lastEpoch() == PlannedQuery.STANDING && query.uses(list))
        .anyMatch(query -> Math.max(query.addedVersion(), query.changedVersion()) > planVersion);
  }

  void removeList(String name, Token token, long currentEpoch, long nowMs) {
    lists.remove(
        name,
        token,
        plan.queries().stream().filter(query -> query.uses(name)).toList(),
        currentEpoch);
    raiseVersion(nowMs);
    replan();
  }

  private long firstReleaseBytesOf(String owner) {
    return byNumber.values().stream()
        .filter(query -> query.owner().equals(owner))
        .mapToLong(query -> query.first().firstReleaseBytes())
        .sum();
  }

  private StoredQuery changeableBy(Token token, long number) {
    StoredQuery query = byNumber.get(number);
    String id = QueryIds.of(number);
    if (query == null) {
      throw isForgotten(number)
          ? new CommandRejectedException(Code.GONE, id + " was cancelled and is past retention")
          : new CommandRejectedException(Code.NOT_FOUND, "no query " + id);
    }
    if (!query.mayBeChangedBy(token)) {
      throw new CommandRejectedException(Code.FORBIDDEN, id + " belongs to " + query.owner());
    }
    return query;
  }

  /**
   * @param rules the alert rules that end with it, which the reply and each retry of it name
   */
  StoredQuery cancel(long number, Token token, long lastEpoch, long nowMs, List<AlertRule> rules) {
    StoredQuery query = changeableBy(token, number);
    if (query.isStanding()) {
      raiseVersion(nowMs);
      if (isPending(number)) {
        // Nobody has been promised an answer.
        query = query.postponed(lastEpoch + 1);
      }
      query = query.cancelled(Math.max(lastEpoch, validFromEpoch), version, nowMs, rules);
      put(query);
      pending.remove(number);
      replan();
    }
    return query;
  }

  /** Does nothing if the room has been taken since. The leader then proposes it again. */
  void raise(RaiseEnvelopes raise, long fromEpoch, long nowMs) {
    if (!holds(AdmissionCodec.of(raise), plan, 0)) {
      return;
    }
    raiseVersion(nowMs);
    for (RaiseEnvelopes.Raised each : raise.getQueriesList()) {
      StoredQuery query = byNumber.get(each.getNumber());
      // An edit since the assessment has an envelope of its own, perhaps for other traffic.
      if (query != null
          && query.isStanding()
          && query.newest().planned().addedVersion() <= raise.getAssessedPlanVersion()) {
        put(query.raised(AdmissionCodec.envelope(each), fromEpoch, version));
      }
    }
    reprice(raise.getCostsList(), raise.getAssessedPlanVersion());
    replan();
  }

  /** An earlier release would not save these, so neither does this one during the upgrade. */
  private void reprice(List<QueryCost> costs, long assessedPlanVersion) {
    for (QueryCost each : isUpgrading() ? List.<QueryCost>of() : costs) {
      find(each.getNumber())
          .filter(
              query -> query.isStanding() && query.planned().addedVersion() <= assessedPlanVersion)
          .ifPresent(query -> put(query.repriced(each.getCostList())));
    }
  }

  void setSwitches(int count, long nowMs) {
    if (count != switches) {
      switches = count;
      raiseVersion(nowMs);
      replan();
    }
  }

  void noteWireVersion(int wireVersion, long nowMs) {
    if (wireVersion >= OWN_LIMITS_FROM_WIRE_VERSION && isUpgrading()) {
      lastQueryBeforeUpgrade = lastNumber;
      if (plan.lists().stream().anyMatch(list -> !list.formerLimits().isEmpty())) {
        raiseVersion(nowMs);
        replan();
      }
    }
  }

  private boolean isUpgrading() {
    return lastQueryBeforeUpgrade == Long.MAX_VALUE;
  }

  void rotateSecret(
      RotateSecret command, long earliestEpoch, long finalizedBelowEpoch, long nowMs) {
    raiseVersion(nowMs);
    rotation.rotate(command, version, earliestEpoch, finalizedBelowEpoch);
    setPlan(plan.queries(), plan.superseded().queries());
  }

  /**
   * Takes out of the plan the cancelled queries and former lists whose answers can no longer
   * change.
   */
  void retireBelow(long finalizedBelowEpoch, long nowMs) {
    LongStream.concat(
            plan.queries().stream().mapToLong(PlannedQuery::lastEpoch),
            plan.lists().stream().mapToLong(ListVersion::lastEpoch))
        .filter(last -> last < finalizedBelowEpoch)
        .max()
        .ifPresent(
            last -> {
              validFromEpoch = last + 1;
              raiseVersion(nowMs);
              replan();
            });
  }

  /** For a plan with no query. It closes no epoch, since the clock may yet be put right. */
  void dropListsBefore(long epoch, long nowMs) {
    if (plan.lists().stream().anyMatch(list -> list.lastEpoch() < epoch)) {
      lists.forgetBefore(epoch);
      raiseVersion(nowMs);
      replan();
    }
  }

  /**
   * Forgets the cancelled queries and former versions that have no answer left.
   *
   * @param neededFrom gives the first epoch whose version a query's series still needs
   */
  void forget(long oldestEpoch, long cancelledBeforeMs, ToLongFunction<PlannedQuery> neededFrom) {
    refused.values().removeIf(receipt -> receipt.getSubmittedAtMs() < cancelledBeforeMs);
    for (StoredQuery query : List.copyOf(byNumber.values())) {
      long lastEpoch = query.planned().lastEpoch();
      long firstNeeded =
          Math.min(Math.min(oldestEpoch, validFromEpoch), neededFrom.applyAsLong(query.planned()));
      if ((lastEpoch < firstNeeded && query.cancelledAtMs() < cancelledBeforeMs)
          || (query.isFollowUp() && lastEpoch < validFromEpoch - FOLLOW_UP_EPOCHS)) {
        totals.replace(byNumber.remove(query.number()), null);
        byRetryKey.remove(RetryKey.of(query.first().receipt()));
      } else if (query.versions().size() > 2) {
        put(query.forgetting(firstNeeded, cancelledBeforeMs));
      }
    }
    if (plan.superseded().queries().stream()
        .anyMatch(entry -> entry.queryVersion() > 1 && entry.lastEpoch() < oldestEpoch)) {
      replan();
    }
  }

  boolean isUnused() {
    return lastNumber == 0;
  }

  void requireUnused() {
    if (!isUnused()) {
      throw new CommandRejectedException(
          Code.CONFLICT, "a backup can only go into a cluster that has had no query");
    }
  }

  /** The backup's standing queries start again, under their old ids, in a plan of a new base. */
  void restore(
      SavedQueries saved,
      List<StoredQuery> queries,
      PrefixListState savedLists,
      long firstEpoch,
      long listsFirstEpoch,
      long nowMs) {
    lists.replaceBy(savedLists);
    version = Math.max(version, saved.getVersion());
    queries.stream()
        .filter(StoredQuery::isStanding)
        .forEach(
            query ->
                put(
                    query.restarted(
                        query.planned().query().listNames().isEmpty()
                            ? firstEpoch
                            : listsFirstEpoch)));
    lastNumber = saved.getLastNumber();
    edits = saved.getEdits();
    rebase(nowMs);
  }

  /** Makes switches fetch the whole plan, since theirs may hold changes that were lost. */
  void rebase(long nowMs) {
    raiseVersion(nowMs);
    baseVersion = version;
    all().forEach(query -> put(query.rebased(version)));
    replan();
  }

  /**
   * Moves to this epoch the standing queries that begin later than any right clock would have had
   * them, and the lists that were saved after the given time. Returns whether there were any.
   */
  boolean bringForward(long epoch, long listsSavedAfterMs, long nowMs) {
    long from = Math.max(epoch, validFromEpoch);
    boolean moved = lists.bringForward(from, listsSavedAfterMs);
    for (StoredQuery query : all()) {
      if (query.isStanding()
          && query.versions().stream().anyMatch(each -> each.planned().firstEpoch() > from + 2)) {
        put(
            query.broughtForward(
                entry ->
                    entry.firstEpoch() <= from + 2
                        ? entry.firstEpoch()
                        : entry.query().listNames().stream()
                            .filter(list -> lists.find(list).isPresent())
                            .map(lists::inForceFrom)
                            .reduce(from, Math::max),
                !isPending(query.number())));
        moved = true;
      }
    }
    if (moved) {
      // No switch that has not heard of this may count as having measured the earlier epochs.
      rebase(nowMs);
    }
    return moved;
  }

  void skipNumbers(LongUnaryOperator skip) {
    lastNumber = skip.applyAsLong(lastNumber);
  }

  SavedQueries save() {
    return rotation
        .addTo(SavedQueries.newBuilder())
        .setVersion(version)
        .setBaseVersion(baseVersion)
        .setValidFromEpoch(validFromEpoch)
        .setLastNumber(lastNumber)
        .setEdits(edits)
        .setLastQueryBeforeUpgrade(isUpgrading() ? 0 : lastQueryBeforeUpgrade)
        .addAllRefused(refused.values())
        .addAllLists(lists.save())
        .addAllSupersededLists(lists.superseded().stream().map(StoredList::save).toList())
        .addAllLateStarts(lists.lateStarts())
        .setCostlyListVersion(costlyListVersion)
        .addAllPending(pending)
        .addAllQueries(byNumber.values().stream().map(StoredQuery::save).toList())
        .build();
  }

  private void put(StoredQuery query) {
    totals.replace(byNumber.put(query.number(), query), query);
    if (!query.first().receipt().getIdempotencyKey().isEmpty()) {
      byRetryKey.put(RetryKey.of(query.first().receipt()), query.number());
    }
    if (query.hasPendingEdit()) {
      beingEdited.add(query.number());
    } else {
      beingEdited.remove(query.number());
    }
  }

  private void raiseVersion(long nowMs) {
    version = nextVersion(nowMs);
  }

  private long nextVersion(long nowMs) {
    return Math.max(version + 1, nowMs);
  }

  private void replan() {
    lists.forgetBefore(validFromEpoch);
    planBytes = 0;
    reservedCosts.clear();
    List<PlannedQuery> entries = new ArrayList<>();
    List<PlannedQuery> superseded = new ArrayList<>();
    for (StoredQuery query : byNumber.values()) {
      int before = entries.size();
      for (QueryVersion each : query.versions()) {
        if (each.planned().lastEpoch() >= validFromEpoch) {
          entries.add(each.planned());
        }
      }
      if (entries.size() > before) {
        countInPlan(query);
        superseded.addAll(query.supersededBefore(entries.get(before)));
      }
    }
    lists.keepSuperseded(
        name -> entries.stream().anyMatch(entry -> entry.uses(name)),
        windowedColumns(entries).keySet(),
        validFromEpoch);
    setPlan(entries, superseded);
  }

  /** The columns by which windows judge labels, each with its queries' first epochs by number. */
  private Map<ListColumn, Map<Long, Long>> windowedColumns(List<PlannedQuery> entries) {
    Map<ListColumn, Map<Long, Long>> since = new HashMap<>();
    for (PlannedQuery entry : entries) {
      KeyThresholds.windowedColumn(entry.query())
          .ifPresent(
              column ->
                  since
                      .computeIfAbsent(column, unseen -> new HashMap<>())
                      .merge(
                          Math.max(entry.number(), lastQueryBeforeUpgrade),
                          requireNonNull(byNumber.get(entry.number()))
                              .first()
                              .planned()
                              .firstEpoch(),
                          Math::min));
    }
    return since;
  }

  /** By entry, the epoch from which an edit has had its window go by its column. */
  private SortedMap<Long, Long> columnsTakenUp(List<PlannedQuery> entries) {
    SortedMap<Long, Long> takenUp = new TreeMap<>();
    for (PlannedQuery entry : entries) {
      if (KeyThresholds.windowedColumn(entry.query()).isPresent()) {
        requireNonNull(byNumber.get(entry.number()))
            .version(entry.queryVersion())
            .map(saved -> Math.min(saved.receipt().getColumnFromEpoch(), entry.firstEpoch()))
            .filter(epoch -> epoch > 0)
            .ifPresent(epoch -> takenUp.put(entry.entryId(), epoch));
      }
    }
    return takenUp;
  }

  /** For the receipt of an edit. An earlier release would count the window as it did before. */
  private long columnFromEpoch(QueryVersion base, Query edited, long firstEpoch) {
    Optional<ListColumn> column = KeyThresholds.windowedColumn(edited);
    if (column.equals(KeyThresholds.windowedColumn(base.query()))) {
      return base.receipt().getColumnFromEpoch();
    }
    return column.isEmpty() || isUpgrading() ? 0 : firstEpoch;
  }

  /** The only place that makes a plan, so a replica that loads a snapshot makes the same one. */
  private void setPlan(List<PlannedQuery> planned, List<PlannedQuery> superseded) {
    plan =
        new Plan(
            version,
            baseVersion,
            validFromEpoch,
            rotation.secrets(),
            switches,
            planned,
            lists.planned(windowedColumns(planned), columnsTakenUp(planned)),
            new Superseded(
                superseded, lists.superseded().stream().map(StoredList::version).toList()));
  }
}
