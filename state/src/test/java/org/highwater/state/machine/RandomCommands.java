package org.highwater.state.machine;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.highwater.core.history.Resolution;
import org.highwater.core.json.Prefixes;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.AlertsDelivered;
import org.highwater.state.message.AnswerBatch;
import org.highwater.state.message.Backup;
import org.highwater.state.message.Begin;
import org.highwater.state.message.CarryRevocations;
import org.highwater.state.message.ChangeAlertRule;
import org.highwater.state.message.Command;
import org.highwater.state.message.ConfirmStart;
import org.highwater.state.message.Delivered;
import org.highwater.state.message.DeviceName;
import org.highwater.state.message.EndFollowUps;
import org.highwater.state.message.Form;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.Incident;
import org.highwater.state.message.KeepReply;
import org.highwater.state.message.KeptOutcome;
import org.highwater.state.message.MemberCertificate;
import org.highwater.state.message.MemberSite;
import org.highwater.state.message.NameDevices;
import org.highwater.state.message.Publish;
import org.highwater.state.message.RecordIncidents;
import org.highwater.state.message.Reseal;
import org.highwater.state.message.RestorePart;
import org.highwater.state.message.Role;
import org.highwater.state.message.RollUp;
import org.highwater.state.message.RolledMinute;
import org.highwater.state.message.RosterChange;
import org.highwater.state.message.RosterEntry;
import org.highwater.state.message.RotateSecret;
import org.highwater.state.message.RouteDecision;
import org.highwater.state.message.SavedList;
import org.highwater.state.message.SavedMember;
import org.highwater.state.message.SavedSeries;
import org.highwater.state.message.SentAlert;
import org.highwater.state.message.SeriesRun;
import org.highwater.state.message.StoredStep;
import org.highwater.state.message.Submit;
import org.highwater.state.message.SubmitBatch;
import org.highwater.state.message.Tick;
import org.highwater.state.message.Token;
import org.highwater.state.message.TurnOverviewOn;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.wire.tls.WireVersion;

/** Makes up commands that mostly fit a replica's state. A new kind does not compile without one. */
final class RandomCommands {
  private static final List<String> QUERIES =
      List.of(
          "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > %d WITHIN 25%%",
          "SELECT dst_ip/24 WHERE dst_port = 53 HAVING SUM(bytes) > %d WITHIN 10%%",
          "SELECT dst_ip HAVING SUM(packets) > %d OVER 1m WITHIN 10%%",
          "SELECT dst_ip@n0 HAVING SUM(bytes) > %d WITHIN 10%%");

  private final Replica replica;
  private final ClusterState state;
  private final Random random;
  private final Backup backup;

  /**
   * @param backup what a restore brings
   */
  RandomCommands(Replica replica, Random random, Backup backup) {
    this.replica = replica;
    this.state = replica.state;
    this.random = random;
    this.backup = backup;
  }

  /** A tick stands in for a command that needs a query while there is none. */
  Command.Builder of(Command.KindCase kind) {
    Command.Builder command = Command.newBuilder();
    List<PlannedQuery> queries = state.catalog().plan().queries();
    PlannedQuery query = queries.isEmpty() ? null : any(queries);
    long number = query == null ? 1 : query.number();
    long version = state.catalog().plan().version();
    List<AlertRule> rules = state.alerts().rules();
    long rule = rules.isEmpty() ? 1 : any(rules).getNumber();
    String token = any(state.tokens().all()).getId();
    return switch (kind) {
      case FORM -> command.setForm(Form.getDefaultInstance());
      case BEGIN -> command.setBegin(Begin.newBuilder().setKeepsSwitches(state.timeMs() % 2 == 0));
      case CONFIRM_START ->
          command.setConfirmStart(
              ConfirmStart.newBuilder()
                  .setBeganMs(state.snapshot().getAnswers().getUnconfirmed().getBeganMs())
                  .setWasWrong(random.nextBoolean())
                  .setBringsForward(true));
      case TICK, KIND_NOT_SET -> tick();
      case PUBLISH -> command.setPublish(answers(queries));
      case DELIVERED ->
          command.setDelivered(
              Delivered.newBuilder().setPlanVersion(version).setListsVersion(version));
      case ROTATE_SECRET ->
          command.setRotateSecret(
              RotateSecret.newBuilder()
                  .setSecret(random.nextLong())
                  .setExposures(random.nextInt(100))
                  .setDayAhead(random.nextBoolean()));
      case CARRY_REVOCATIONS ->
          command.setCarryRevocations(
              CarryRevocations.newBuilder().addSerials(small()).addTokens(token));
      case NOTE_CERTIFICATE ->
          command.setNoteCertificate(
              MemberCertificate.newBuilder().setName(name()).setSerial(small()));
      case RESEAL -> command.setReseal(Reseal.newBuilder().putUrls(small(), small()));
      case SIGN_OUT -> command.setSignOut(true);
      case NOTE_SITE ->
          command.setNoteSite(MemberSite.newBuilder().setName(name()).setSite(small()));
      case SUBMIT -> command.setSubmit(submit());
      case SUBMIT_BATCH ->
          command.setSubmitBatch(
              SubmitBatch.newBuilder().addSubmits(submit()).addSubmits(submit()));
      case TURN_OVERVIEW_ON ->
          command.setTurnOverviewOn(
              TurnOverviewOn.newBuilder()
                  .addAllStanding(state.queries().overview())
                  .addSubmits(submit()));
      case TURN_OVERVIEW_OFF -> command.setTurnOverviewOff(true);
      case KEEP_REPLY ->
          command.setKeepReply(
              KeepReply.newBuilder()
                  .setRequest(
                      state.snapshot().getKeys().getOutcomesList().stream()
                          .map(KeptOutcome::getRequest)
                          .reduce("", (_, later) -> later))
                  .setReply(ByteString.copyFromUtf8(small().repeat(200))));
      case FOLLOW_UP -> command.setFollowUp(submit());
      case END_FOLLOW_UPS -> command.setEndFollowUps(EndFollowUps.newBuilder().addQueries(number));
      case EDIT -> query == null ? tick() : AdmissionCodec.edit(query, command.setSubmit(submit()));
      case LEADER_EDIT ->
          query == null
              ? tick()
              : command.setLeaderEdit(
                  AdmissionCodec.edit(query, command.setSubmit(submit())).getEdit());
      case ROLL_UP ->
          command.setRollUp(
              RollUp.newBuilder().addMinutes(RolledMinute.newBuilder().setQuery(number)));
      case RESTORE_SERIES ->
          command.setRestoreSeries(
              HistoryPage.newBuilder()
                  .setPurposeValue(random.nextInt(4))
                  .addSeries(series(random.nextBoolean() ? 0 : number)));
      case RESTORE_STEPS ->
          command.setRestoreSteps(
              HistoryPage.newBuilder().addSteps(StoredStep.getDefaultInstance()));
      case CANCEL -> command.setCancel(number);
      case RAISE_ENVELOPES -> replica.raising(number, new Envelope(random.nextInt(1 << 22), 2e5));
      case ISSUE_TOKEN -> command.setIssueToken(token().setExpiresByDefault(true));
      case SIGN_ON -> command.setSignOn(token().setPerson(name()));
      case REVOKE_TOKEN -> command.setRevokeToken(token);
      case ENABLE_TOKEN -> command.setEnableToken(token);
      case ENROL -> command.setEnrol(small());
      case RETIRE -> command.setRetire(small());
      case NAME_DEVICES ->
          command.setNameDevices(
              NameDevices.newBuilder()
                  .addNames(
                      DeviceName.newBuilder().setId(random.nextInt(4)).setName(nameOrNone())));
      case PUT_MEMBER ->
          command.setPutMember(
              SavedMember.newBuilder()
                  .setName(name())
                  .setLog("log:" + small())
                  .setPeer("peer:" + small())
                  .setSwitches("switches:" + small())
                  .setApi("http://api:" + small()));
      case REMOVE_MEMBER -> command.setRemoveMember(name());
      case REVOKE_CERTIFICATE -> command.setRevokeCertificate(small());
      case RESTORE ->
          command.setRestore(backup.toBuilder().setNeedsConfirming(random.nextBoolean()));
      case RESTORE_PART ->
          command.setRestorePart(
              RestorePart.newBuilder().setDigest(1).setData(backup.toByteString()));
      case PUT_DESTINATION ->
          command.setPutDestination(AlertDestination.newBuilder().setName(name()).setUrl(small()));
      case REMOVE_DESTINATION -> command.setRemoveDestination(name());
      case ADD_ALERT_RULE ->
          command.setAddAlertRule(
              AlertRule.newBuilder().setQuery(number).setDestination(name()).setOnKeys(true));
      case CHANGE_ALERT_RULE ->
          command.setChangeAlertRule(
              ChangeAlertRule.newBuilder()
                  .setPaused(rule % 2 == 0)
                  .setRule(
                      state.alerts().find(rule).orElse(AlertRule.getDefaultInstance()).toBuilder()
                          .setHoldDownEpochs(2)));
      case REMOVE_ALERT_RULE -> command.setRemoveAlertRule(rule);
      case ALERTS_DELIVERED -> command.setAlertsDelivered(alerts(rule));
      case DECIDE_ROUTE ->
          command.setDecideRoute(
              RouteDecision.newBuilder().setRule(rule).setKey(name()).setApproved(true));
      case RECORD_INCIDENTS ->
          command.setRecordIncidents(
              RecordIncidents.newBuilder()
                  .setVersion(state.incidents().version())
                  .addIncidents(
                      Incident.newBuilder()
                          .setNumber(1 + random.nextInt(9))
                          .setQuery(number)
                          .setClosedEpoch(random.nextInt(2))));
      case PUT_LIST -> command.setPutList(list());
      case REMOVE_LIST -> command.setRemoveList(name());
      case SEAL -> command.setSeal("00000000000000aa");
      case FINALIZE_UPGRADE -> command.setFinalizeUpgrade(WireVersion.newest());
    };
  }

  private static Command.Builder tick() {
    RosterEntry.Builder late =
        RosterEntry.newBuilder().setDevice(3).setState(RosterEntry.State.LATE);
    return Command.newBuilder()
        .setTick(
            Tick.newBuilder()
                .setRetentionMs(90_000)
                .setDropsUnusedLists(true)
                .setRoster(RosterChange.newBuilder().setWatched(true).addEntries(late)));
  }

  /** The answers that are due, and a revision of the one before them. */
  private Publish.Builder answers(List<PlannedQuery> queries) {
    Publish.Builder publish = Publish.newBuilder();
    for (PlannedQuery query : queries) {
      long first = state.firstUnpublishedEpoch(query.number());
      for (long epoch = first - 1; epoch < Epochs.at(replica.nowMs); epoch++) {
        int revision = epoch < first ? 1 : 0;
        AnswerBatch.Builder batch =
            AnswerBatchCodec.pack(
                List.of(Samples.answer(query.number(), epoch, revision, "0-1" + revision)))
                .getFirst()
                .toBuilder();
        if (query.query().hasWindow()) {
          batch.setHeads(0, batch.getHeads(0).toBuilder().setPane(ByteString.copyFromUtf8(name())));
        }
        publish.addBatches(batch);
      }
    }
    return publish;
  }

  private AlertsDelivered.Builder alerts(long rule) {
    long epoch = Epochs.at(replica.nowMs);
    long position = state.answers().lastPosition();
    AlertTrack.Builder track = AlertTrack.newBuilder().setKey(name()).setFiring(true);
    return random.nextBoolean()
        ? AlertsDelivered.newBuilder()
            .addProgress(
                AlertProgress.newBuilder()
                    .setRule(rule)
                    .setNextEpoch(epoch)
                    .setPosition(position)
                    .addTracks(track)
                    .setFinished(random.nextInt(8) == 0))
        : AlertsDelivered.newBuilder()
            .addSending(
                SentAlert.newBuilder()
                    .setRule(rule)
                    .setEpoch(epoch)
                    .setPosition(position)
                    .setTrack(track));
  }

  private Submit.Builder submit() {
    String text = any(QUERIES).formatted(2_000 + random.nextInt(3));
    String json = QueryJson.write(QueryText.parse(text).withName(nameOrNone())).toString();
    return replica.submission(random.nextBoolean() ? "" : small(), 1_000).getSubmit().toBuilder()
        .setQueryJson(ByteString.copyFromUtf8(json));
  }

  /** Of a query that is forgotten, if its number is 0. */
  private SavedSeries.Builder series(long number) {
    String shape = "SELECT proto HAVING SUM(bytes) > 1 WITHIN 0.5 DELTA 0.5 KEEP 1d";
    long minute = state.answers().finalizedBelowEpoch() / Resolution.EPOCHS_A_MINUTE;
    return SavedSeries.newBuilder()
        .setQuery(number)
        .setShape(ByteString.copyFromUtf8(QueryJson.write(QueryText.parse(shape)).toString()))
        .addRuns(SeriesRun.newBuilder().setId(1).setFirstMinute(minute - 9).setEndMinute(minute));
  }

  private Token.Builder token() {
    String hash = "%016x".formatted(random.nextLong());
    return Token.newBuilder()
        .setId(TokenState.idFor(hash))
        .setSha256(hash)
        .setOwner(name())
        .setRole(Role.ADMINISTRATOR)
        .setUnlimited(true)
        .setExpiresAtMs(replica.nowMs + 200_000);
  }

  private SavedList.Builder list() {
    PrefixList list = PrefixList.of(Map.of(Prefixes.parse("10.0.0.0/8").orElseThrow(), name()));
    return SavedList.newBuilder().setName(name()).setContent(ByteString.copyFrom(list.encoded()));
  }

  private String name() {
    return "n" + random.nextInt(3);
  }

  private String nameOrNone() {
    return random.nextBoolean() ? "" : name();
  }

  private String small() {
    return Integer.toString(1 + random.nextInt(40));
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
