package org.highwater.consensus.model;

/**
 * One thing that can happen, and the world after it.
 *
 * @param machine the one that acts, or is struck
 * @param other the machine that a message goes to; for a fault, it tells the variants apart
 */
record Step(Act act, int machine, int other, World next) {
  enum Act {
    TELL,
    POLL,
    ASK,
    ASK_REPLY_LOST,
    SEND,
    SEND_REPLY_LOST,
    APPEND,
    CLAIM_AGAIN,
    COUNT_AS_EMPTY,
    STAND,
    REBOOT,
    RESUME,
    EMPTY_DISK,
    FIRST_DISK,
    COPY,
    COPIED_DISK,
    NEW_MACHINE,
    CLONE,
    MEMORY_BACK,
    FIN;

    boolean isMessage() {
      return compareTo(SEND_REPLY_LOST) <= 0;
    }

    boolean isDisruptive() {
      return compareTo(STAND) >= 0;
    }
  }

  boolean isLike(Step step) {
    return act == step.act && machine == step.machine && other == step.other;
  }

  @Override
  public String toString() {
    return next.nameOf(machine) + " " + act + (act.isMessage() ? " " + next.nameOf(other) : "");
  }
}
