package org.highwater.traffic.ipfix;

/**
 * Finds gaps in IPFIX and NetFlow v9 sequence numbers. A repeat, a swap and a restart are gaps too:
 * each could make a count wrong.
 *
 * <p>NetFlow numbers datagrams. IPFIX numbers the records sent before a message, but exporters
 * differ: some leave options records out, some count templates, and softflowd includes the
 * message's own. Accepting any of these at every message would let some losses pass, so a way of
 * counting is ruled out for good by the first message that contradicts it. A message that rules out
 * the ways that were expected is a gap, once, since a loss just before a message of another size
 * looks the same.
 */
public final class FlowSequence {
  private static final int ALL_WAYS = 0b11111;

  private static final int STANDARD_WAYS = 0b0011;
  private static final int OWN_RECORD_WAYS = 0b1100;

  /** No message holds so many. */
  private static final int MOST_RECORDS = 65_536;

  /** Chosen, not measured: a longer step is likelier a new run's first number than a loss. */
  private static final int LONGEST_GAP = 1 << 24;

  private int ways = ALL_WAYS;
  private int expectedWays = STANDARD_WAYS;
  private boolean forgotten;
  private boolean known;
  private boolean repeated;
  private int last;
  private int lastFlows;
  private int lastOptions;
  private int lastTemplates;

  /** Bit n says whether the datagram that is n before {@link #highest} has come. */
  private long received;

  private int highest;

  // Of the last header, whether or not its records could be counted.
  private int headerSequence;
  private int headerStep;
  private int lastMessageBytes;
  private long headerSeconds = -1;
  private long headerUptimeMs;

  /** Whether this datagram is the next, and no number has come twice, as from two exporters. */
  public boolean isNextDatagram(int sequence) {
    return known && !repeated && sequence == last + 1;
  }

  public boolean followsDatagram(int sequence) {
    int behind = highest - sequence;
    if (known && behind >= 0 && behind < Long.SIZE) {
      repeated |= (received >>> behind & 1) != 0;
      received |= 1L << behind;
    } else {
      received = (behind < 0 && behind > -Long.SIZE ? received << -behind : 0) | 1;
      highest = sequence;
    }
    boolean follows = !known || sequence == last + 1;
    known = true;
    last = sequence;
    return follows;
  }

  /**
   * Before {@link #followsRecords}: the most records that can be missing ahead of this message, by
   * any way of counting. Not positive if the sequence has not moved forward by a gap.
   */
  public int mostMissing(int sequence, int flows) {
    return forgotten ? 0 : sequence - last - Math.min(lastFlows, flows);
  }

  /**
   * Takes each header, and says whether its exporter has restarted. A datagram that was overtaken
   * falls back too, but not far, and it is stamped no later than the one before. An uptime that
   * wraps leaves the numbers in sequence. A new run may also begin at a random number.
   */
  public boolean beginsAgain(int sequence, long exportSeconds, long uptimeMs) {
    int step = sequence - headerSequence;
    boolean wrapped = step >= 0 && step < MOST_RECORDS;
    boolean fellFar = !wrapped && Integer.compareUnsigned(sequence, headerSequence >>> 1) < 0;
    boolean fell = step < 0 || (step != 1 && uptimeMs < headerUptimeMs);
    boolean leapt = Math.abs((long) step) > LONGEST_GAP;
    boolean restarted =
        headerSeconds >= 0 && (fellFar || leapt || (fell && exportSeconds > headerSeconds));
    headerSequence = sequence;
    headerStep = step;
    headerSeconds = exportSeconds;
    headerUptimeMs = uptimeMs;
    return restarted;
  }

  /**
   * Before a message is read: whether records may be missing ahead of it. Where an exporter counts
   * a message's own records, or the last could not be read, only a step that no message could fill
   * shows that.
   */
  public boolean maySkip(int sequence, int messageBytes) {
    int step = sequence - last;
    int mostRecords = Math.max(lastMessageBytes, messageBytes);
    lastMessageBytes = messageBytes;
    if (forgotten) {
      return headerStep < 0 || headerStep > mostRecords;
    } else if (!known) {
      return false;
    } else if ((believedWays() & OWN_RECORD_WAYS) != 0) {
      return step < 0 || step > messageBytes;
    }
    return (believedWays() & waysByLast(step)) == 0;
  }

  /** Those of the ways that leave out a message's own records which agree with this step. */
  private int waysByLast(int step) {
    return (step == lastFlows + lastOptions ? 1 : 0)
        | (step == lastFlows ? 2 : 0)
        | (step == lastFlows + lastOptions + lastTemplates ? 16 : 0);
  }

  private int believedWays() {
    return (ways & expectedWays) != 0 ? ways & expectedWays : ways;
  }

  public boolean followsRecords(int sequence, int flows, int options, int templates) {
    int step = sequence - last;
    int agreeing = waysByLast(step) | (step == flows + options ? 4 : 0) | (step == flows ? 8 : 0);
    boolean follows = !forgotten;
    if (known && !forgotten) {
      follows = (believedWays() & agreeing) != 0;
      // A gap shows that a way may have been ruled out by an earlier, unseen one.
      ways = (ways & agreeing) != 0 ? ways & agreeing : ALL_WAYS;
    }
    forgotten = false;
    known = true;
    last = sequence;
    lastFlows = flows;
    lastOptions = options;
    lastTemplates = templates;
    return follows;
  }

  /** The exporter is known to include a message's own records. */
  public void expectOwnRecords() {
    expectedWays = ALL_WAYS & ~STANDARD_WAYS;
  }

  /** After a message whose records could not be counted, any number may be missing. */
  public void forget() {
    forgotten = true;
  }
}
