package org.highwater.state.machine;

import static java.util.Objects.requireNonNull;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.ListLimits;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.time.Epochs;
import org.highwater.core.time.TimeBudget;
import org.highwater.state.alert.RouteRules;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AuditEntry;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Edit;
import org.highwater.state.message.ListClaim;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.Receipt;
import org.highwater.state.message.Role;
import org.highwater.state.message.RotateSecret;
import org.highwater.state.message.RouteDecision;
import org.highwater.state.message.SavedList;
import org.highwater.state.message.SavedQuery;
import org.highwater.state.message.Submit;
import org.highwater.state.message.Token;
import org.highwater.state.message.TurnOverviewOn;
import org.highwater.state.model.IncidentArchive;
import org.highwater.state.model.StoredQuery;
import org.highwater.wire.codec.BadFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Applies the commands that people give: each once, with the rights that its token has at that
 * point of the log, and with an entry in the audit log.
 */
final class RequestApplier {

  /** How long a new query's plan has to reach every switch. Chosen by hand: half an epoch. */
  static final long NOTICE_MS = 2_500;

  /** For the first epoch of a list. It is less, so that a prompt delivery postpones nothing. */
  private static final long LIST_NOTICE_MS = 2_000;

  /**
   * The most by which a slow command for a prefix list is moved up to the present. Chosen by hand.
   */
  private static final long MAX_LIST_COMMAND_AGE_MS = 60_000;

  /** After each of these, a node that has been sent the hash secrets may be a stranger. */
  private static final Set<Command.KindCase> EXPOSE_THE_SECRET =
      EnumSet.of(
          Command.KindCase.REVOKE_CERTIFICATE,
          Command.KindCase.RETIRE,
          Command.KindCase.REMOVE_MEMBER,
          Command.KindCase.RESTORE);

  private static final Set<Command.KindCase> CHANGE_THE_FLEET =
      EnumSet.of(
          Command.KindCase.ENROL,
          Command.KindCase.RETIRE,
          Command.KindCase.REVOKE_CERTIFICATE,
          Command.KindCase.RESTORE);

  /** What these do is for good, so their idempotency keys need no room, and they never lack it. */
  private static final Set<Command.KindCase> HARMLESS_TO_REPEAT =
      EnumSet.of(
          Command.KindCase.CANCEL,
          Command.KindCase.REVOKE_TOKEN,
          Command.KindCase.ENABLE_TOKEN,
          Command.KindCase.SEAL,
          Command.KindCase.FINALIZE_UPGRADE,
          Command.KindCase.REVOKE_CERTIFICATE);

  private final StateParts parts;

  RequestApplier(StateParts parts) {
    this.parts = parts;
  }

  Outcome apply(Command command) {
    Outcome outcome = decide(command);
    return parts
        .queries
        .find(outcome.getNumber())
        .map(query -> outcome.toBuilder().setQuery(query.withoutHistory().save()).build())
        .orElse(outcome);
  }

  /**
   * Nobody asks for this, so it has no token and no outcome. Switches need a new query's notice.
   */
  void raiseEnvelopes(Command command) {
    parts.queries.raise(command.getRaiseEnvelopes(), firstEpoch(command), parts.timeMs);
  }

  /** Nobody asks for this either. One that was held up says too little, and is sent again. */
  void confirmDelivery(Command command) {
    if (presentMs(command) == parts.timeMs) {
      parts.queries.confirm(
          command.getDelivered(),
          firstEpoch(command, 2 * TimeBudget.CLOCK_ERROR_MS),
          firstEpoch(command, LIST_NOTICE_MS),
          parts.timeMs);
    }
  }

  /** The leader asks for these by itself. Each may be repeated, and none is audited. */
  Outcome changeForLeader(Command command) {
    Token owner =
        Token.newBuilder()
            .setOwner(IncidentArchive.FOLLOW_UP_OWNER)
            .setRole(Role.OPERATOR)
            .setUnlimited(true)
            .build();
    try {
      for (long number : command.getEndFollowUps().getQueriesList()) {
        parts.queries.cancel(number, owner, lastEpoch(command), parts.timeMs, List.of());
      }
      if (command.hasLeaderEdit()) {
        edit(
            command.toBuilder().setEdit(command.getLeaderEdit()).build(),
            owner.toBuilder().setRole(Role.ADMINISTRATOR).build(),
            new SizeLimits(parts, command.getCaller()));
      }
      if (command.hasFollowUp()) {
        parts.queries.submit(
            command.toBuilder().setSubmit(command.getFollowUp()).build(),
            owner,
            firstEpoch(command),
            parts.timeMs,
            new SizeLimits(parts, command.getCaller()),
            0);
      }
      return Outcome.getDefaultInstance();
    } catch (CommandRejectedException refusal) {
      return refusal.outcome();
    } catch (IllegalArgumentException | BadFrameException e) {
      return invalid(e);
    }
  }

  /** Every replica gets the same exception, and would get it again at each restart. */
  private static Outcome invalid(RuntimeException e) {
    return new CommandRejectedException(Code.CONFLICT, "not a valid command: " + e.getMessage())
        .outcome();
  }

  private Outcome decide(Command command) {
    Caller caller = command.getCaller();
    Outcome outcome = parts.outcomes.of(caller.getRequest());
    if (outcome != null) {
      return outcome;
    }
    Token token =
        command.hasSignOn()
            ? command.getSignOn()
            : parts.tokens.withId(caller.getToken()).orElse(null);
    boolean keep = false;
    boolean savedBefore =
        caller.getRules() >= 6
            && token != null
            && parts
                .queries
                .submittedWith(
                    token.getOwner(), command.getSubmit().getReceipt().getIdempotencyKey())
                .isPresent();
    try {
      authorise(token, command);
      requireNonNull(token);
      if (caller.getBodyDigest() != 0 && !HARMLESS_TO_REPEAT.contains(command.getKindCase())) {
        parts.outcomes.requireRoomFor(token, caller);
        keep = true;
      }
      outcome =
          caller.getRules() == 0
              ? carryOut(command, token, null)
              : carryOutWithinLimits(command, token);
    } catch (CommandRejectedException refusal) {
      outcome = refusal.outcome();
    } catch (IllegalArgumentException | BadFrameException e) {
      outcome = invalid(e);
    }
    outcome =
        outcome.toBuilder()
            .setRequest(caller.getRequest())
            .setBodyDigest(caller.getBodyDigest())
            .build();
    if (outcome.getCode() == Code.SUPERSEDED
        || outcome.getCode() == Code.TOO_MANY_KEYS
        || (outcome.getCode() == Code.CAPACITY_CHANGED
            && (command.hasListClaim() || command.hasEdit() || command.hasTurnOverviewOn()))) {
      // Nothing was decided, and the same request may come again.
      return outcome;
    }
    if (keep || isKeptIfThereIsRoom(command, token)) {
      parts.outcomes.keep(outcome, requireNonNull(token), caller);
    } else {
      parts.outcomes.remember(outcome);
    }
    boolean onlyRepeats = savedBefore && outcome.getCode() == Code.DONE;
    // A viewer must not be able to push changes out of the audit log.
    if (!onlyRepeats && outcome.getBatchDecided() == 0 && !command.hasSignOut()) {
      audit(command, token, outcome);
    }
    return outcome;
  }

  /** These are never refused for lack of room, but their replies tell of a state that changes. */
  private boolean isKeptIfThereIsRoom(Command command, @Nullable Token token) {
    return (command.hasEnableToken() || command.hasFinalizeUpgrade())
        && parts.cluster.wireVersion() >= Outcomes.REPLIES_FROM_WIRE_VERSION
        && command.getCaller().getBodyDigest() != 0
        && token != null
        && parts.outcomes.fullHolder(token, command.getCaller()).isEmpty();
  }

  private void audit(Command command, @Nullable Token token, Outcome outcome) {
    if (outcome.getCode() != Code.CAPACITY_CHANGED && outcome.getCode() != Code.REFUSED) {
      audit(command, token, outcome.getCode(), subject(command, outcome));
    }
  }

  private void audit(Command command, @Nullable Token token, Code code, String subject) {
    parts.audit.add(
        AuditEntry.newBuilder()
            .setTimeMs(parts.timeMs)
            .setOwner(token == null ? "" : token.getOwner())
            .setPerson(token == null ? "" : token.getPerson())
            .setPersonId(token == null ? "" : token.getPersonId())
            .setToken(command.getCaller().getToken())
            .setAddress(command.getCaller().getAddress())
            .setAction(command.getKindCase().name().toLowerCase(Locale.ROOT))
            .setSubject(subject)
            .setCode(code));
  }

  private void authorise(@Nullable Token token, Command command) {
    if (token == null || !TokenState.isValid(token, command.getTimestampMs())) {
      throw new CommandRejectedException(
          Code.UNAUTHENTICATED, "this token is revoked or has expired");
    }
    Role needed =
        switch (command.getKindCase()) {
          case SUBMIT,
              SUBMIT_BATCH,
              EDIT,
              CANCEL,
              ADD_ALERT_RULE,
              CHANGE_ALERT_RULE,
              REMOVE_ALERT_RULE,
              DECIDE_ROUTE,
              PUT_LIST,
              REMOVE_LIST ->
              Role.OPERATOR;
          case SIGN_ON, SIGN_OUT -> Role.VIEWER;
          default -> Role.ADMINISTRATOR;
        };
    if (token.getRole().compareTo(needed) < 0) {
      throw new CommandRejectedException(
          Code.FORBIDDEN, "this needs the role " + needed.name().toLowerCase(Locale.ROOT));
    }
  }

  private Outcome carryOutWithinLimits(Command command, Token token) {
    SizeLimits limits = new SizeLimits(parts, command.getCaller());
    if (command.hasSubmit()) {
      return submitUnlessRefusedBefore(command, token, limits, 0);
    }
    if (command.hasSubmitBatch()) {
      return submitAll(command, token);
    }
    String subject = ChangeStamps.subjectOf(command, token, parts.alerts);
    if (subject != null) {
      parts.stamps.requireUnchangedSince(command.getCaller().getLastChange(), subject);
    }
    limits.requireRoomFor(command);
    if (subject != null
        && command.hasRemoveList()
        && command.getCaller().getRules() >= 4
        && parts.queries.lists().find(command.getRemoveList()).isEmpty()) {
      // Its 404 tells the client that the list is gone, so a PUT that it gave up must not follow.
      parts.stamps.changed(subject, parts.timeMs);
    }
    Outcome outcome = carryOut(command, token, limits);
    if (subject != null) {
      parts.stamps.changed(subject, parts.timeMs);
    }
    return outcome.toBuilder().setTokenSalt(command.getIssueToken().getSalt()).build();
  }

  /** Each submission was priced beside those before it, so none follows one that went otherwise. */
  private Outcome submitAll(Command batch, Token token) {
    long otherBytes = SizeLimits.bytesBesideQueries(parts);
    SizeLimits limits = new SizeLimits(parts.queries, () -> otherBytes, batch.getCaller());
    long savedAfter = parts.queries.lastNumber();
    int decided = 0;
    int overQuota = 0;
    for (Submit submit : batch.getSubmitBatch().getSubmitsList()) {
      Command command = batch.toBuilder().setSubmit(submit).build();
      Outcome outcome;
      try {
        if (parts.queries.knows(token.getOwner(), submit.getReceipt().getIdempotencyKey())) {
          throw new CommandRejectedException(Code.CAPACITY_CHANGED, "another attempt came first");
        }
        outcome =
            submitUnlessRefusedBefore(
                command, token, limits, parts.queries.lastNumber() - savedAfter);
      } catch (CommandRejectedException refusal) {
        outcome = refusal.outcome();
      }
      if (outcome.getCode() != draftedCode(submit)) {
        if (decided == 0) {
          return outcome;
        }
        break;
      }
      if (outcome.getCode() == Code.OVER_QUOTA) {
        overQuota++;
      } else {
        audit(command, token, outcome);
      }
      decided++;
    }
    if (overQuota > 0) {
      // One entry, or a few hundred batches would push everything else out of the audit log.
      audit(batch, token, Code.OVER_QUOTA, overQuota + " of its queries");
    }
    return Outcome.newBuilder().setBatchDecided(decided).setBatchSavedAfter(savedAfter).build();
  }

  private static Code draftedCode(Submit submit) {
    if (!submit.getOverQuota().isEmpty()) {
      return Code.OVER_QUOTA;
    }
    return submit.getRefused() ? Code.REFUSED : Code.DONE;
  }

  /**
   * A refusal is final for its key, since an earlier attempt may still be on its way, as in a
   * paused coordinator's socket. A key that is saved stays with its query instead.
   */
  private Outcome submitUnlessRefusedBefore(
      Command command, Token token, SizeLimits limits, long foreseen) {
    Supplier<Outcome> submit =
        () -> {
          if (draftedCode(command.getSubmit()) == Code.OVER_QUOTA) {
            throw new CommandRejectedException(Code.OVER_QUOTA, command.getSubmit().getOverQuota());
          }
          return about(
              parts.queries.submit(
                  command, token, firstEpoch(command), parts.timeMs, limits, foreseen));
        };
    String key = command.getSubmit().getReceipt().getIdempotencyKey();
    if (key.isEmpty() || parts.queries.knows(token.getOwner(), key)) {
      return submit.get();
    }
    parts.outcomes.requireNotRefused(command.getSubmit(), token);
    try {
      return submit.get();
    } catch (CommandRejectedException refusal) {
      parts.outcomes.keepIfFinal(refusal.outcome(), command, token);
      throw refusal;
    }
  }

  /**
   * @param limits null for a command of the first release
   */
  private Outcome carryOut(Command command, Token token, @Nullable SizeLimits limits) {
    long nowMs = parts.timeMs;
    switch (command.getKindCase()) {
      case SUBMIT -> {
        return about(parts.queries.submit(command, token, firstEpoch(command), nowMs, limits, 0));
      }
      case EDIT -> {
        StoredQuery edited = edit(command, token, requireNonNull(limits));
        return about(edited).toBuilder().setQueryVersion(edited.planned().queryVersion()).build();
      }
      case CANCEL -> {
        long number = command.getCancel();
        List<AlertRule> rules =
            command.getCaller().getRules() >= 5 ? parts.alerts.standingOn(number) : List.of();
        return about(parts.queries.cancel(number, token, lastEpoch(command), nowMs, rules));
      }
      case TURN_OVERVIEW_ON -> turnOverviewOn(command, token, requireNonNull(limits));
      case TURN_OVERVIEW_OFF -> cancelAll(parts.queries.overview(), command, token);
      case ADD_ALERT_RULE -> {
        return Outcome.newBuilder().setAlertRule(addRule(command, token)).build();
      }
      case CHANGE_ALERT_RULE -> {
        return Outcome.newBuilder().setAlertRule(changeRule(command, token)).build();
      }
      case REMOVE_ALERT_RULE ->
          parts.alerts.remove(command.getRemoveAlertRule(), token, parts.answers.highestEpoch());
      case DECIDE_ROUTE -> parts.alerts.decide(command.getDecideRoute(), token);
      case PUT_LIST -> {
        return putList(command, token);
      }
      case REMOVE_LIST ->
          parts.queries.removeList(command.getRemoveList(), token, lastEpoch(command), nowMs);
      case NAME_DEVICES -> parts.cluster.name(command.getNameDevices().getNamesList());
      case PUT_DESTINATION -> {
        if (checksRules(command)) {
          routeRules().checkDestination(command.getPutDestination());
          parts.alerts.requireHearerFor(command.getPutDestination());
        }
        if (command.getCaller().getRules() >= 6) {
          parts.alerts.retireWebhookFor(command.getPutDestination());
        }
        if (checksRules(command)) {
          parts.alerts.put(command.getPutDestination());
        } else {
          parts.alerts.putDroppingQueues(command.getPutDestination());
        }
      }
      case REMOVE_DESTINATION ->
          parts.alerts.removeDestination(command.getRemoveDestination(), parts.queries);
      case ISSUE_TOKEN -> parts.tokens.issue(command.getIssueToken());
      case SIGN_ON -> parts.tokens.issue(command.getSignOn());
      case REVOKE_TOKEN -> parts.tokens.revoke(command.getRevokeToken(), nowMs);
      case SIGN_OUT -> parts.tokens.signOut(token);
      case ENABLE_TOKEN -> parts.tokens.enable(command.getEnableToken());
      case SEAL ->
          parts.lifecycle = parts.lifecycle.toBuilder().setSealedAs(command.getSeal()).build();
      case FINALIZE_UPGRADE -> parts.raiseWireVersion(command.getFinalizeUpgrade(), nowMs);
      case ENROL -> {
        parts.cluster.enrol(command.getEnrol());
        noteForARestore(command);
      }
      case RETIRE -> {
        parts.cluster.retire(command.getRetire());
        noteForARestore(command);
      }
      case PUT_MEMBER -> parts.cluster.put(command.getPutMember());
      case REMOVE_MEMBER ->
          parts.cluster.remove(
              command.getRemoveMember(),
              command.getSignedRevocationsList(),
              command.getCaller().getRules() >= 8);
      case REVOKE_CERTIFICATE -> {
        parts.cluster.revoke(List.of(command.getRevokeCertificate()));
        parts.cluster.revokeSigned(command.getSignedRevocationsList());
      }
      case RESTORE_SERIES ->
          parts.history.restore(
              command.getRestoreSeries(),
              parts.queries::find,
              parts.queries.lastNumber(),
              parts.answers.finalizedBelowEpoch());
      case RESTORE_PART -> {
        parts.queries.requireUnused();
        parts.restoreParts.add(command.getRestorePart());
      }
      case RESTORE -> {
        parts.queries.requireUnused();
        Backup backup = parts.restoreParts.complete(command.getRestore());
        if (checksRules(command)) {
          requireOwnListsToSuit(backup, firstEpoch(command));
        }
        restore(backup, command);
        if (command.getCaller().getRules() >= 8) {
          parts.alerts.noteRestart(backup.getAlerts().getDestinationsList());
        }
        boolean provisional = command.getRestore().getProvisional();
        if (provisional
            || command.getRestore().getNeedsConfirmingIfIdle()
            || (command.getRestore().getNeedsConfirming()
                && !parts.queries.plan().queries().isEmpty())) {
          parts.answers.awaitConfirmation(
              parts.queries.plan(), command.getTimestampMs(), provisional);
        }
        if (limits != null) {
          parts.tokens.restoreRevocations(backup.getTokensList());
        }
      }
      default -> throw new IllegalStateException("not a request: " + command.getKindCase());
    }
    if (EXPOSE_THE_SECRET.contains(command.getKindCase())) {
      parts.queries.rotation.expose();
    }
    if (CHANGE_THE_FLEET.contains(command.getKindCase())) {
      // A revocation has no timestamp if its sender did not know the time.
      parts.cluster.noteFleetChange(
          command.getTimestampMs() == 0 ? nowMs : command.getTimestampMs(),
          parts.answers.revisions.finalizedBelowEpoch(),
          command.getCaller().getRules() >= 2);
    }
    parts.queries.setSwitches(parts.cluster.enrolled().size(), nowMs);
    return Outcome.getDefaultInstance();
  }

  /** If a submission does not go as it was assessed, the same request comes again for the rest. */
  private void turnOverviewOn(Command command, Token token, SizeLimits limits) {
    TurnOverviewOn on = command.getTurnOverviewOn();
    if (!parts.queries.overview().equals(on.getStandingList())) {
      throw new CommandRejectedException(Code.CAPACITY_CHANGED, "the overview has changed");
    }
    cancelAll(on.getCancelsList(), command, token);
    long savedAfter = parts.queries.lastNumber();
    for (Submit submit : on.getSubmitsList()) {
      Command one = command.toBuilder().setSubmit(submit).build();
      long foreseen = parts.queries.lastNumber() - savedAfter;
      try {
        if (parts.queries.knows(token.getOwner(), submit.getReceipt().getIdempotencyKey())) {
          throw new CommandRejectedException(Code.CONFLICT, "another request came first");
        }
        audit(
            one,
            token,
            about(
                parts.queries.submit(one, token, firstEpoch(one), parts.timeMs, limits, foreseen)));
      } catch (CommandRejectedException refusal) {
        throw new CommandRejectedException(Code.CAPACITY_CHANGED, refusal.outcome().getDetail());
      }
    }
  }

  private void cancelAll(List<Long> numbers, Command command, Token token) {
    for (long number : numbers) {
      Command one = command.toBuilder().setCancel(number).build();
      audit(one, token, carryOut(one, token, null));
    }
  }

  /** A coordinator of 0.2.0 would accept what these checks refuse, and so would its old log. */
  private boolean checksRules(Command command) {
    return command.getCaller().getRules() >= 9
        && parts.cluster.wireVersion() >= AlertState.CHANGES_FROM_WIRE_VERSION;
  }

  private RouteRules routeRules() {
    return parts.routeRules(why -> new CommandRejectedException(Code.CONFLICT, why));
  }

  private StoredQuery edit(Command command, Token token, SizeLimits limits) {
    Edit edit = command.getEdit();
    StoredQuery stored = parts.queries.find(edit.getQuery()).orElse(null);
    if (checksRules(command)
        && stored != null
        && stored.mayBeChangedBy(token)
        && stored.newest().planned().queryVersion() == edit.getBaseVersion()) {
      Receipt receipt = edit.getSubmit().getReceipt();
      Query query = QueryJson.parse(edit.getSubmit().getQueryJson().toByteArray());
      routeRules()
          .checkEdit(
              stored,
              new QueryRequest(query, receipt.getChosenThreshold(), receipt.getChosenEpsilon()),
              token);
    }
    return parts.queries.edit(command, token, firstEpoch(command), parts.timeMs, limits);
  }

  private AlertRule addRule(Command command, Token token) {
    AlertRule rule = command.getAddAlertRule();
    long nextEpoch = parts.answers.highestEpoch() + 1;
    if (checksRules(command)) {
      rule =
          rule.toBuilder().setOwner(token.getOwner()).setLastEpoch(PlannedQuery.STANDING).build();
      nextEpoch = Math.max(nextEpoch, routeRules().checkNewRule(rule));
      rule = rule.toBuilder().setKnownAs(parts.alerts.twinOf(rule)).build();
    }
    return parts.alerts.add(
        rule, token, parts.queries, new SizeLimits(parts, command.getCaller()), nextEpoch);
  }

  private AlertRule changeRule(Command command, Token token) {
    return parts.alerts.change(
        command.getChangeAlertRule(),
        token,
        rule ->
            Math.max(
                parts.answers.highestEpoch() + 1,
                routeRules().resumedEpoch(rule, parts.queries.all())));
  }

  private Outcome putList(Command command, Token token) {
    ListClaim claim = command.getListClaim();
    if (claim.getBrokenQuery() != 0) {
      throw new CommandRejectedException(
          Outcome.newBuilder()
              .setCode(Code.REFUSED)
              .setNumber(claim.getBrokenQuery())
              .setDetail(claim.getObjection())
              .build());
    }
    String name = command.getPutList().getName();
    if (checksRules(command)) {
      routeRules()
          .checkImport(name, command.getPutList().getContent().asReadOnlyByteBuffer(), token);
    }
    boolean created = parts.queries.lists().find(name).isEmpty();
    // A change that comes too late costs standing queries their contributors. So, unlike for a new
    // query, the state machine's time is followed far past a stale timestamp.
    long presentMs = Math.min(parts.timeMs, command.getTimestampMs() + MAX_LIST_COMMAND_AGE_MS);
    parts.queries.putList(
        command,
        token,
        new PrefixListState.Circumstances(
            parts.timeMs,
            firstEpoch(command),
            presentMs + NOTICE_MS,
            parts.cluster.enrolled().size(),
            parts.cluster.aggregators(),
            command.getAwaitsSwitches(),
            command.getCaller().getRules() >= 6
                ? ListLimits.MAX_BYTES_HELD
                : ListLimits.MAX_BYTES_IN_ALL));
    return Outcome.newBuilder()
        .setList(parts.queries.lists().find(name).orElseThrow().head())
        .setListCreated(created)
        .build();
  }

  /** Nobody asks for this command, but it needs the same notice as a new query. */
  void rotateSecret(Command command) {
    RotateSecret rotate = command.getRotateSecret();
    if (parts.queries.rotation.accepts(rotate, Epochs.at(command.getTimestampMs()))) {
      long finalizedBelowEpoch = parts.answers.revisions.finalizedBelowEpoch();
      if (finalizedBelowEpoch == 0 && parts.queries.plan().queries().isEmpty()) {
        // Nothing is finalized before the first query, but old secrets must still go.
        finalizedBelowEpoch = Epochs.at(command.getTimestampMs() - AnswerState.REVISABLE_MS);
      }
      parts.queries.rotateSecret(rotate, firstEpoch(command), finalizedBelowEpoch, parts.timeMs);
    }
  }

  private void noteForARestore(Command command) {
    if (parts.queries.isUnused() && command.getCaller().getRules() >= 4) {
      parts.cluster.noteBeforeUse(command.getEnrol(), command.getRetire());
    }
  }

  /** Restores the backup that the cluster was founded from. */
  void restoreAt(Backup backup, long nowMs) {
    Caller.Builder founder = Caller.newBuilder().setRules(ClusterState.RULES);
    restore(
        backup.toBuilder().setIdsFromClock(true).build(),
        Command.newBuilder().setTimestampMs(nowMs).setCaller(founder).build());
    parts.queries.setSwitches(parts.cluster.enrolled().size(), nowMs);
  }

  /**
   * This cluster's lists take the place of the backup's, so its queries must find their limits
   * there. A lower limit than they were priced at must wait until they are restored, and can be
   * priced.
   */
  private void requireOwnListsToSuit(Backup backup, long firstEpoch) {
    PrefixListState priced =
        PrefixListState.restored(backup.getQueries().getListsList(), firstEpoch);
    for (SavedQuery saved : backup.getQueries().getQueriesList()) {
      StoredQuery stored = StoredQuery.load(saved);
      Query query = stored.newest().query();
      Optional<String> mismatch =
          Optional.ofNullable(query.threshold().byLabel())
              .filter(_ -> stored.isStanding())
              .flatMap(column -> parts.queries.lists().find(column.list()))
              .map(own -> own.version().content())
              .flatMap(
                  content ->
                      KeyThresholds.mismatch(query, content)
                          .or(() -> unpricedLimit(query, content, priced)));
      if (mismatch.isPresent()) {
        throw new CommandRejectedException(
            Code.CONFLICT,
            "a list of this cluster would replace the backup's, and break %s: %s. Remove that list, restore again, and then import it"
                .formatted(QueryIds.of(stored.number()), mismatch.get()));
      }
    }
  }

  private static Optional<String> unpricedLimit(
      Query query, PrefixList own, PrefixListState priced) {
    ListColumn column = Objects.requireNonNull(query.threshold().byLabel());
    return priced
        .find(column.list())
        .map(list -> list.version().content())
        .filter(list -> KeyThresholds.leastIn(own, query) < KeyThresholds.leastIn(list, query))
        .map(_ -> column + " has a lower limit than the query was admitted with");
  }

  /** Whatever this cluster has acknowledged is newer than the backup, and stays. */
  private void restore(Backup backup, Command command) {
    long firstEpoch = firstEpoch(command);
    long listsFirstEpoch = firstEpoch;
    List<SavedList> savedLists = backup.getQueries().getListsList();
    boolean keepsOwnChanges = command.getCaller().getRules() >= 4;
    if (keepsOwnChanges) {
      savedLists = parts.queries.lists().laidOver(savedLists);
      long sendingMs =
          ListLimits.sendingMs(
              savedLists.stream().mapToLong(list -> list.getContent().size()).sum(),
              DeviceSet.parse(backup.getCluster().getEnrolled())
                  .plus(parts.cluster.enrolled())
                  .size(),
              parts.cluster.aggregators());
      listsFirstEpoch = firstEpoch(command, NOTICE_MS + sendingMs);
    }
    List<StoredQuery> queries =
        backup.getQueries().getQueriesList().stream().map(StoredQuery::load).toList();
    PrefixListState lists = PrefixListState.restored(savedLists, listsFirstEpoch);
    IncidentArchive incidents = new IncidentArchive(backup.getIncidents());
    if (keepsOwnChanges) {
      parts.cluster.restoreBeneathOwnChanges(backup.getCluster());
    } else {
      parts.cluster.restore(backup.getCluster());
    }
    if (command.hasRestore() && command.getCaller().getRules() >= 6) {
      parts.cluster.restoreCertificates(backup.getCluster());
    }
    parts.noteInstalled(backup.getInstalledSwitches());
    parts.tokens.restore(backup.getTokensList());
    parts.alerts.restore(backup.getAlerts(), firstEpoch);
    parts.incidents.restore(incidents);
    parts.history.await(backup.getSeriesList());
    parts.answers.restartAt(firstEpoch);
    parts.queries.restore(
        backup.getQueries(), queries, lists, firstEpoch, listsFirstEpoch, parts.timeMs);
    if (backup.getIdsFromClock()) {
      parts.skipIds(parts.timeMs);
    } else {
      parts.queries.skipNumbers(last -> last + StateParts.IDS_SKIPPED);
    }
  }

  /** The first to start after the notice, and never one that is known to have begun. */
  private long firstEpoch(Command command) {
    return firstEpoch(command, NOTICE_MS);
  }

  private long firstEpoch(Command command, long noticeMs) {
    long afterNotice = Epochs.at(presentMs(command) + noticeMs - 1) + 1;
    return Math.max(
        Math.max(afterNotice, parts.answers.highestEpoch() + 2), parts.answers.settledBelowEpoch());
  }

  private long lastEpoch(Command command) {
    return Math.max(Epochs.at(presentMs(command)), parts.answers.highestEpoch());
  }

  /**
   * The state machine's time, which corrects a command that was slow to commit. It is followed only
   * so far that one timestamp from a fast clock cannot put first epochs more than 10 s away.
   */
  private long presentMs(Command command) {
    return Math.min(parts.timeMs, command.getTimestampMs() + 2_000);
  }

  private static Outcome about(StoredQuery query) {
    return Outcome.newBuilder().setNumber(query.number()).build();
  }

  private static String subject(Command command, Outcome outcome) {
    return switch (command.getKindCase()) {
      case SUBMIT -> outcome.getNumber() == 0 ? "" : QueryIds.of(outcome.getNumber());
      case EDIT -> QueryIds.of(command.getEdit().getQuery());
      case CANCEL -> QueryIds.of(command.getCancel());
      case ISSUE_TOKEN -> {
        Token issued = command.getIssueToken();
        String role = issued.getRole().name().toLowerCase(Locale.ROOT);
        yield issued.getId() + " for " + issued.getOwner() + " as " + role;
      }
      case REVOKE_TOKEN -> command.getRevokeToken();
      case ENABLE_TOKEN -> command.getEnableToken();
      case SEAL -> command.getSeal();
      case FINALIZE_UPGRADE -> "wire version " + command.getFinalizeUpgrade();
      case ENROL -> command.getEnrol();
      case RETIRE -> command.getRetire();
      case PUT_MEMBER -> command.getPutMember().getName();
      case REMOVE_MEMBER -> command.getRemoveMember();
      case REVOKE_CERTIFICATE -> command.getRevokeCertificate();
      case RESTORE -> "the backup of " + command.getRestore().getTakenAtMs();
      case RESTORE_SERIES ->
          switch (command.getRestoreSeries().getPurpose()) {
            case LOADED -> "the last page";
            case GIVEN_UP -> "giving up the awaited series";
            default -> command.getRestoreSeries().getSeriesCount() + " series";
          };
      case RESTORE_PART -> "part " + (command.getRestorePart().getIndex() + 1);
      case CHANGE_ALERT_RULE -> AlertState.idOf(command.getChangeAlertRule().getRule().getNumber());
      case ADD_ALERT_RULE ->
          outcome.hasAlertRule() ? AlertState.idOf(outcome.getAlertRule().getNumber()) : "";
      case REMOVE_ALERT_RULE -> AlertState.idOf(command.getRemoveAlertRule());
      case DECIDE_ROUTE -> {
        RouteDecision decision = command.getDecideRoute();
        yield "%s %s of %s"
            .formatted(
                decision.getApproved() ? "approve" : "withdraw",
                decision.getKey(),
                AlertState.idOf(decision.getRule()));
      }
      case PUT_LIST -> command.getPutList().getName();
      case REMOVE_LIST -> command.getRemoveList();
      case NAME_DEVICES -> command.getNameDevices().getNamesCount() + " switches";
      case PUT_DESTINATION -> command.getPutDestination().getName();
      case REMOVE_DESTINATION -> command.getRemoveDestination();
      default -> "";
    };
  }
}
