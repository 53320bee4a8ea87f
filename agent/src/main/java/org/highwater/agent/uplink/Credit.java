package org.highwater.agent.uplink;

import org.highwater.core.plan.Budgets;
import org.highwater.wire.message.CreditRequest;
import org.highwater.wire.message.Downstream;
import org.jspecify.annotations.Nullable;

/**
 * What a switch may send on one connection while the coordinator's link is paced. Both ends count
 * totals since the connection opened, so a request that crosses a grant is not granted twice.
 */
final class Credit {
  /** A switch with much to send asks again when it has sent this much. */
  private static final int ASK_BYTES = Budgets.UNACKNOWLEDGED_BYTES / 4;

  private boolean paced;
  private long granted;
  private long spent;
  private CreditRequest asked = CreditRequest.getDefaultInstance();

  void hear(Downstream downstream) {
    paced = downstream.getPaced();
    granted = downstream.getCreditBytes();
    if (!paced) {
      spent = granted;
      asked = CreditRequest.getDefaultInstance();
    }
  }

  boolean isPaced() {
    return paced;
  }

  long left() {
    return paced ? granted - spent : Long.MAX_VALUE;
  }

  void spend(int bytes) {
    spent += paced ? bytes : 0;
  }

  /**
   * The request to send for so many waiting bytes; null if the last one will do.
   *
   * @param purpose all of a request but its total
   */
  @Nullable CreditRequest requestFor(long bytes, CreditRequest.Builder purpose) {
    long total = spent + Math.min(bytes, Budgets.UNACKNOWLEDGED_BYTES);
    long more = total - asked.getTotalBytes();
    boolean news =
        more
                >= (bytes > Budgets.UNACKNOWLEDGED_BYTES && asked.getTotalBytes() > granted
                    ? ASK_BYTES
                    : 1)
            || purpose.getEpoch() != asked.getEpoch()
            || purpose.getStatistics() != asked.getStatistics();
    return total > granted && news
        ? purpose.setTotalBytes(total).setWholeBytes(spent + bytes).build()
        : null;
  }

  void onAsked(CreditRequest request) {
    asked = request;
  }
}
