package org.highwater.state.machine;

import org.highwater.core.catalog.Catalog;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Submit;
import org.highwater.state.message.SubmitBatch;
import org.highwater.state.message.Token;
import org.highwater.state.model.Allowance;

/**
 * A private copy of the queries, on which a coordinator tries the submissions of a batch one after
 * another, by the state machine's own rules. So each is priced beside those before it, and one log
 * entry can then save them all. One thread uses it. See journal/batches.md.
 */
public final class BatchDraft {
  private final QueryState queries;
  private final SizeLimits limits;
  private final Catalog base;
  private final Token token;
  private final Caller caller;
  private final long nowMs;
  private final SubmitBatch.Builder batch = SubmitBatch.newBuilder();
  private int bytes;

  BatchDraft(StateParts parts, Catalog base, Token token, Caller caller, long nowMs) {
    this.base = base;
    this.token = token;
    this.caller = caller;
    this.nowMs = nowMs;
    queries = new QueryState(parts.queries);
    long otherBytes = SizeLimits.bytesBesideQueries(parts);
    limits = new SizeLimits(queries, () -> otherBytes, caller);
  }

  /** With the queries added so far. */
  public Catalog catalog() {
    return base.withPlan(queries.plan());
  }

  public Allowance allowance() {
    return queries.allowanceOf(token);
  }

  /** Tries a submission that was assessed against {@link #catalog}, and says how it would end. */
  public Outcome add(Submit submit) {
    Command command = Command.newBuilder().setCaller(caller).setSubmit(submit).build();
    long firstEpoch = Epochs.at(nowMs + RequestApplier.NOTICE_MS - 1) + 1;
    try {
      queries.submit(command, token, firstEpoch, nowMs, limits, 0);
      send(claimedOfTheBase(submit));
      return Outcome.getDefaultInstance();
    } catch (CommandRejectedException refusal) {
      Outcome outcome = refusal.outcome();
      if (outcome.getCode() == Outcome.Code.OVER_QUOTA) {
        send(
            Submit.newBuilder()
                .setOverQuota(outcome.getDetail())
                .setRefusalReply(submit.getRefusalReply())
                .setReceipt(submit.getReceipt())
                .build());
      } else if (outcome.getCode() == Outcome.Code.REFUSED
          && !submit.getReceipt().getIdempotencyKey().isEmpty()) {
        // It was true while the client waited, so room that has been freed since does not undo it.
        send(
            Submit.newBuilder()
                .setQueryJson(submit.getQueryJson())
                .setRefused(true)
                .setRefusalReply(submit.getRefusalReply())
                .setAssessedPlanVersion(Long.MAX_VALUE)
                .setReceipt(
                    submit.getReceipt().toBuilder().setExceededBudget(outcome.getExceededBudget()))
                .build());
      }
      return outcome;
    }
  }

  /**
   * How many submissions go to the log: those that fit, and refusals that a retry must repeat or
   * the audit log must show.
   */
  public int size() {
    return batch.getSubmitsCount();
  }

  public int bytes() {
    return bytes;
  }

  public Command.Builder command() {
    return Command.newBuilder().setSubmitBatch(batch).setAwaitsSwitches(true);
  }

  /** The log knows neither the draft's plan versions nor its measurements' ids. */
  private Submit claimedOfTheBase(Submit submit) {
    long sharing =
        base.plan().standing().stream()
            .filter(query -> query.measurement().id() == submit.getSharedMeasurement())
            .count();
    return submit.toBuilder()
        .setAssessedPlanVersion(base.plan().version())
        .setSharingQueries((int) Math.min(sharing, submit.getSharingQueries()))
        .build();
  }

  private void send(Submit submit) {
    batch.addSubmits(submit);
    bytes += submit.getSerializedSize();
  }
}
