package org.highwater.state.machine;

import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.highwater.core.answer.Answer;
import org.highwater.core.budget.CapacityClaim;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.EnvelopeIncrease;
import org.highwater.core.budget.Verdict;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.time.Epochs;
import org.highwater.language.QueryText;
import org.highwater.state.message.Begin;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Form;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Publish;
import org.highwater.state.message.Role;
import org.highwater.state.message.SavedCluster;
import org.highwater.state.message.SavedMember;
import org.highwater.state.message.Tick;
import org.highwater.state.message.Token;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.store.Store;
import org.highwater.state.store.Tables;

/** A state driven directly, in virtual time. It keeps the commands for others to replay. */
public final class Replica implements AutoCloseable {
  static final long START_MS = 1_800_000_000_000L;
  public static final long RETENTION_MS = 300_000;
  static final String ADMIN_HASH = "ab".repeat(32);

  final List<byte[]> commands = new ArrayList<>();
  public final ClusterState state;
  private final Store store;
  public long nowMs = START_MS;
  long retentionMs = RETENTION_MS;
  private String adminHash = ADMIN_HASH;

  public Replica(Path directory) throws IOException {
    this(directory, UnaryOperator.identity());
  }

  public Replica(Path directory, UnaryOperator<Tables> wrapper) throws IOException {
    store = new Store(directory, new SimpleMeterRegistry());
    state = new ClusterState(wrapper.apply(store), new SimpleMeterRegistry());
  }

  public Replica formed(long secret, SavedMember... members) {
    replay(
        Command.newBuilder()
            .setForm(
                Form.newBuilder()
                    .setUnixMs(nowMs)
                    .setSecret(secret)
                    .setAdminTokenSha256(ADMIN_HASH)
                    .setCluster(
                        SavedCluster.newBuilder()
                            .setEnrolled("0-15")
                            .addAllMembers(List.of(members))))
            .build()
            .toByteArray());
    return this;
  }

  public Outcome apply(Command.Builder command) {
    return replay(command.setTimestampMs(nowMs).build().toByteArray());
  }

  Outcome replay(byte[] command) {
    commands.add(command);
    try {
      return Outcome.parseFrom(state.apply(commands.size(), command));
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  public Outcome request(Command.Builder command) {
    return apply(command.setCaller(administrator()));
  }

  /** For a new request, from a client that has seen every change. */
  Caller.Builder administrator() {
    return Caller.newBuilder()
        .setRules(ClusterState.RULES)
        .setLastChange(state.stamps().last())
        .setRequest("r" + commands.size())
        .setToken(TokenState.idFor(adminHash));
  }

  /** Issues an operator's token if there is none. */
  Caller.Builder operator(String owner) {
    String id = "t-" + owner;
    if (state.tokens().withId(id).isEmpty()) {
      Token.Builder token = Token.newBuilder().setId(id).setOwner(owner).setSha256(owner);
      token.setRole(Role.OPERATOR).setMaxQueries(50).setMaxShare(1);
      request(Command.newBuilder().setIssueToken(token));
    }
    return administrator().setToken(id);
  }

  /** Assessed against the present plan, at a cost of 10 counters. */
  Command.Builder submission(String key, long countersLeft) {
    return submission(
        "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%", key, countersLeft);
  }

  private Command.Builder submission(String text, String key, long countersLeft) {
    CapacityClaim claim =
        new CapacityClaim(
            state.catalog().plan().version(),
            Cost.of(counters(10)),
            Cost.of(counters(countersLeft)));
    return AdmissionCodec.submit(
        QueryText.parse(text), new Verdict.Admitted(new Envelope(1e6, 1e5), claim, false), key, 0);
  }

  public PlannedQuery submit() {
    return StoredQuery.load(request(submission("", 1_000)).getQuery()).planned();
  }

  public PlannedQuery submit(String text) {
    return StoredQuery.load(request(submission(text, "", 1_000)).getQuery()).planned();
  }

  /** Assessed against the present plan, with no room left. */
  Command.Builder raising(long number, Envelope envelope) {
    CapacityClaim claim = new CapacityClaim(state.catalog().plan().version(), Cost.NONE, Cost.NONE);
    return AdmissionCodec.raise(new EnvelopeIncrease(Map.of(number, envelope), claim));
  }

  public PlannedQuery cancel(long number) {
    return StoredQuery.load(request(Command.newBuilder().setCancel(number)).getQuery()).planned();
  }

  public void publish(Answer... answers) {
    apply(
        Command.newBuilder()
            .setPublish(
                Publish.newBuilder().addAllBatches(AnswerBatchCodec.pack(List.of(answers)))));
  }

  /** As a forced start or the restore of a snapshot does. Requests then use the new token. */
  void found() {
    adminHash = "%012x".formatted(commands.size()) + "0".repeat(52);
    state.foundFromOwnState(
        Form.newBuilder().setUnixMs(nowMs).setAdminTokenSha256(adminHash).build());
  }

  void begin() {
    apply(Command.newBuilder().setBegin(Begin.getDefaultInstance()));
  }

  void tick() {
    apply(
        Command.newBuilder()
            .setTick(
                Tick.newBuilder()
                    .setRetentionMs(retentionMs)
                    .setCorrectsTime(true)
                    .setDropsUnusedLists(true)));
  }

  /** Lets epochs close, each with its answers and its tick. */
  public void run(int epochs) {
    for (int i = 0; i < epochs; i++) {
      long closing = Epochs.at(nowMs);
      nowMs = Epochs.closeMs(closing) + 100;
      publish(
          state.catalog().plan().activeIn(closing).stream()
              .map(query -> Samples.answer(query.number(), closing, 0, "0-14"))
              .toArray(Answer[]::new));
      tick();
    }
  }

  private static long[] counters(long amount) {
    long[] amounts = Cost.NONE.toArray();
    amounts[0] = amount;
    return amounts;
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
