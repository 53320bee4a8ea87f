package org.highwater.core.flow;

/**
 * The packets of one epoch that a switch knows of, but could not read. Every count is an upper
 * bound on packets as they were on the wire, before any sampling or merging. The bounds of answers
 * widen by that much, so the switch still contributes (docs/accuracy.md).
 *
 * @param dropped packets that are in no record, and may have had any header
 * @param unreadFields the {@link UnknownFields} of the partly read packets
 * @param partlyRead packets that are in the records, with 0 for the ports or flags that are
 *     unknown. An unknown protocol is recorded as one that has no ports. With {@link
 *     UnknownFields#GUESSED} they have any value
 */
public record InputLoss(Amount dropped, int unreadFields, Amount partlyRead) {
  /** At most so many packets, with at most so many bytes in all. */
  public record Amount(long packets, long bytes) {
    public static final Amount NONE = new Amount(0, 0);

    public Amount {
      if (packets < 0 || bytes < 0) {
        throw new IllegalArgumentException("a loss cannot be negative");
      }
    }

    /** Saturates at the largest {@code long}. */
    Amount plus(Amount other) {
      return new Amount(
          packets + Math.min(other.packets, Long.MAX_VALUE - packets),
          bytes + Math.min(other.bytes, Long.MAX_VALUE - bytes));
    }
  }

  public static final InputLoss NONE = dropped(0, 0);

  /** Packets of unknown key, such as those that a full capture ring dropped. */
  public static InputLoss dropped(long packets, long bytes) {
    return new InputLoss(new Amount(packets, bytes), UnknownFields.NONE, Amount.NONE);
  }

  /** Packets that were counted without these fields. Only queries that read one are affected. */
  public static InputLoss partlyRead(int fields, long packets, long bytes) {
    // Without its protocol, a packet shows no ports or flags either.
    int unread =
        (fields & UnknownFields.PROTO) == 0
            ? fields
            : fields | UnknownFields.PORTS | UnknownFields.TCP_FLAGS;
    return new InputLoss(Amount.NONE, unread, new Amount(packets, bytes));
  }

  public boolean isNone() {
    return equals(NONE);
  }

  public InputLoss plus(InputLoss other) {
    return new InputLoss(
        dropped.plus(other.dropped),
        unreadFields | other.unreadFields,
        partlyRead.plus(other.partlyRead));
  }
}
