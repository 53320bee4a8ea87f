package org.highwater.aggregation.publish;

/** Why a merge was started. */
enum Trigger {
  COMPLETE,
  PROVISIONAL,
  CUTOFF,
  OVERDUE,
  REVISION,

  /** A revision that adds late switches to answers of which some report is no longer held. */
  EXTENSION,
  /**
   * An extension of an answer that lacks a switch, and whose query once had another measurement.
   */
  MISSED_EDIT
}
