package org.highwater.aggregation.publish;

/** Why a merge was started. */
enum Trigger {
  COMPLETE,
  PROVISIONAL,
  CUTOFF,
  OVERDUE,
  REVISION,

  /** A revision that adds late switches to answers of which some report is no longer held. */
  EXTENSION
}
