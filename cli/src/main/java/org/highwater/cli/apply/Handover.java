package org.highwater.cli.apply;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.highwater.cli.exit.CommandException;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Epochs;

/**
 * Adds alert rules to a query, and waits until those that they replace can go with no epoch
 * unwatched. The old rules' alerts are resolved only after the new rules can have raised them.
 */
public final class Handover {
  /** The guarantees allow clocks to differ by this much. */
  private static final long CLOCK_MARGIN_MS = 250;

  private final HighwaterClient client;
  private final Query query;
  private final long fromEpoch;

  private long watchedEpoch;
  private long raisedEpoch;

  /**
   * @param fromEpoch the first that the query answers as it is now
   */
  public Handover(HighwaterClient client, Query query, long fromEpoch) {
    this.client = client;
    this.query = query;
    this.fromEpoch = fromEpoch;
    watchedEpoch = fromEpoch - 1;
    raisedEpoch = watchedEpoch;
  }

  /** Returns the saved rule's id. A rule that stands already is not added twice. */
  public String add(JsonNode rule) {
    JsonNode saved = client.call(Request.post(RuleChanges.RULES, rule));
    long nextEpoch = saved.path("next_epoch").asLong();
    long forEpochs = rule.path("for_epochs").asLong();
    long fullEpoch = fromEpoch + query.windowEpochs() - 1;
    watchedEpoch = Math.max(watchedEpoch, Math.max(fromEpoch, nextEpoch) + forEpochs);
    raisedEpoch = Math.max(raisedEpoch, Math.max(fullEpoch, nextEpoch) + forEpochs);
    return saved.path("id").asText();
  }

  /** Takes how many alerts the old and the new rules have firing. */
  public void await(IntSupplier oldFiring, IntSupplier newFiring) {
    // A key may not reach its threshold until the new window is full, and a share awaits every
    // switch once.
    long provedEpoch =
        switch (query.threshold()) {
          case Threshold.Absolute _ -> raisedEpoch;
          case Threshold.Share _ -> raisedEpoch + Epochs.MAX_REVISABLE_EPOCHS + 1;
        };
    long epoch = watchedEpoch;
    do {
      awaitEpoch(epoch);
    } while (++epoch <= provedEpoch
        && oldFiring.getAsInt() > (epoch <= raisedEpoch ? 0 : newFiring.getAsInt()));
  }

  /** A cancelled query still answers the open epoch, so this one becomes its last. */
  private void awaitEpoch(long epoch) {
    long nowMs = client.call(Request.get("/v1/status")).path("time_ms").asLong();
    try {
      TimeUnit.MILLISECONDS.sleep(Epochs.startMs(epoch) + CLOCK_MARGIN_MS - nowMs);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted");
    }
  }
}
