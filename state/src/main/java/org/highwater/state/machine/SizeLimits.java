package org.highwater.state.machine;

import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import org.highwater.core.budget.Budget;
import org.highwater.state.message.Caller;
import org.highwater.state.message.Command;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.Token;
import org.highwater.state.model.QueryTotals;
import org.highwater.state.model.QueryVersion;
import org.highwater.state.model.StoredList;
import org.highwater.wire.codec.Messages;

/**
 * Refuses whatever would make the state too large for something that has to carry it: the plan for
 * a message to a switch, a backup for a request to any coordinator, and alert rules and the queries
 * on record for the heap. Only additions are refused. So a state that is over a limit still loads,
 * and can be made smaller.
 */
public final class SizeLimits {

  /** A coordinator with the smallest heap can still read a request to restore this much. */
  public static final int MAX_BACKUP_BYTES = 16 << 20;

  /** Revocations are never refused. Chosen by hand: room for 3,000 signed ones. */
  private static final int KEPT_FOR_REVOCATIONS_BYTES = 512 << 10;

  /**
   * Of the plan's queries, with those that were cancelled in about the last minute. The plan's
   * other parts are small. With the prefix lists, this leaves administrators 1.8 MB of a backup.
   */
  static final int MAX_PLAN_BYTES = Messages.MAX_BYTES / 2;

  /** Thousands of ordinary queries, or a dozen with the longest filters. Chosen by hand. */
  static final long MAX_MEMORY_PER_OWNER_BYTES = 4 << 20;

  /** Chosen by hand: 100,000 ordinary queries, and a sixteenth of the smallest usual heap. */
  static final long MAX_MEMORY_BYTES = 64 << 20;

  /**
   * An owner with no more than this on record, about 100 queries, may use an eighth kept for such.
   */
  static final long LIGHT_USE_BYTES = 64 << 10;

  private static final int MAX_RULES_PER_OWNER = 100;
  private static final int LIGHT_USE_RULES = 10;

  /**
   * A rule that fires on all its keys was measured to take 90 kB of the leader's heap. The room is
   * a sixteenth of the heap, so all rules take at most about a third.
   */
  private static final int ROOM_PER_RULE_BYTES = 16 << 10;

  /** At most a tag, a length, and the numbers that the state adds to an item or changes later. */
  private static final int ITEM_BYTES = 48;

  /** An alert rule with its query's outline, whose name may be 200 escaped characters. */
  private static final int RULE_BYTES = 4_096;

  /** The name and the owner in a list's head. */
  private static final int NAMES_BYTES = 256;

  private final QueryState queries;
  private final LongSupplier otherBytes;

  private final long maxMemoryBytes;
  private final int rules;

  SizeLimits(StateParts parts, Caller caller) {
    this(parts.queries, () -> bytesBesideQueries(parts), caller);
  }

  /**
   * @param otherBytes as {@link #bytesBesideQueries}
   */
  SizeLimits(QueryState queries, LongSupplier otherBytes, Caller caller) {
    this.queries = queries;
    this.otherBytes = otherBytes;
    maxMemoryBytes = Math.max(MAX_MEMORY_BYTES, caller.getRoomBytes());
    rules = caller.getRules();
  }

  /** Of a new query, or of an edit. */
  void requireRoomFor(QueryVersion added, Token token) {
    QueryTotals totals = queries.totals;
    long ownersMemory = added.memoryBytes() + totals.memoryBytesOf(token.getOwner());
    long memory =
        added.memoryBytes()
            + (token.getUnlimited() || rules < 5
                ? totals.memoryBytes()
                : totals.memoryWithQuotaBytes());
    long plan = added.savedBytes() + queries.planBytes();
    if (!token.getUnlimited() && ownersMemory > MAX_MEMORY_PER_OWNER_BYTES) {
      throw overQuota(token);
    }
    requireAtMost(
        plan,
        MAX_PLAN_BYTES,
        "The plan would take %,d bytes, and may take %,d. A cancelled query leaves it after about a minute.");
    requireAtMost(
        memory,
        token.getUnlimited() ? maxMemoryBytes : maxMemoryWithQuota(ownersMemory),
        "The queries on record would take %,d bytes, and may take %,d. Cancelled ones count until their answers expire.");
    requireRoomInBackup(added.savedBytes());
  }

  /**
   * Of all the queries that count against a quota. Their owners cannot take the room that unlimited
   * tokens need, nor heavy users that of light ones.
   */
  private long maxMemoryWithQuota(long ownersMemory) {
    if (rules < 5) {
      return MAX_MEMORY_BYTES / 4 * 3;
    }
    return shareWithQuota(maxMemoryBytes, ownersMemory <= LIGHT_USE_BYTES);
  }

  private static long shareWithQuota(long room, boolean lightUse) {
    return room / 8 * (lightUse ? 7 : 6);
  }

  /** Of one more alert rule, given how many there are, and how many the token's owner has. */
  void requireRoomForRule(int all, int owned, Token token) {
    if (!token.getUnlimited() && owned >= MAX_RULES_PER_OWNER) {
      throw new CommandRejectedException(
          Code.OVER_QUOTA,
          token.getOwner() + " may have at most " + MAX_RULES_PER_OWNER + " alert rules");
    }
    if (rules >= 7) {
      long most = maxMemoryBytes / ROOM_PER_RULE_BYTES;
      requireAtMost(
          all + 1L,
          token.getUnlimited() ? most : shareWithQuota(most, owned < LIGHT_USE_RULES),
          "There would be %,d alert rules, and the heap has room for %,d. Remove some, or give the coordinators more.");
    }
  }

  /** Of every command but a submission. */
  void requireRoomFor(Command command) {
    long added =
        switch (command.getKindCase()) {
          case PUT_LIST ->
              bytesOf(command.getPutList())
                  + NAMES_BYTES
                  - queries
                      .lists()
                      .find(command.getPutList().getName())
                      .map(SizeLimits::bytesOf)
                      .orElse(0L);
          case ISSUE_TOKEN -> bytesOf(command.getIssueToken());
          case ADD_ALERT_RULE -> RULE_BYTES;
          case PUT_DESTINATION -> bytesOf(command.getPutDestination());
          case ENROL -> command.getEnrol().length();
          case NAME_DEVICES ->
              command.getNameDevices().getNamesList().stream()
                  .filter(name -> !name.getName().isEmpty())
                  .mapToLong(name -> name.getSerializedSize() + 4)
                  .sum();
          default -> 0;
        };
    if (added > 0) {
      requireRoomInBackup(added);
    }
  }

  static CommandRejectedException overQuota(Token token) {
    return new CommandRejectedException(
        Code.OVER_QUOTA,
        token.getOwner()
            + " has too many queries on record: cancelled ones and former versions count until their answers expire");
  }

  /** What a backup takes for all but the queries. */
  static long bytesBesideQueries(StateParts parts) {
    return bytesOf(parts.cluster.save())
        + parts.tokens.savedBytes()
        + bytesOf(parts.alerts.destinations())
        + bytesOf(parts.alerts.rules())
        + parts.queries.lists().all().stream().mapToLong(SizeLimits::bytesOf).sum();
  }

  private void requireRoomInBackup(long addedBytes) {
    requireAtMost(
        addedBytes + otherBytes.getAsLong() + queries.totals.backupBytes(),
        MAX_BACKUP_BYTES - KEPT_FOR_REVOCATIONS_BYTES,
        "A backup would take %,d bytes, and may take %,d. Remove queries, lists, alert rules or destinations.");
  }

  private static long bytesOf(StoredList list) {
    return ITEM_BYTES + NAMES_BYTES + (long) list.version().bytes();
  }

  private static long bytesOf(List<? extends MessageLite> items) {
    return items.stream().mapToLong(SizeLimits::bytesOf).sum();
  }

  static long bytesOf(MessageLite item) {
    return ITEM_BYTES + (long) item.getSerializedSize();
  }

  private static void requireAtMost(long amount, long limit, String sentence) {
    if (amount > limit) {
      throw new CommandRejectedException(
          Outcome.newBuilder()
              .setCode(Code.REFUSED)
              .setDetail(String.format(Locale.ROOT, sentence, amount, limit))
              .setExceededBudget(Budget.PLAN_ENTRIES.label())
              .build());
    }
  }
}
