package org.highwater.aggregation.publish;

/** Why a merge was started. */
enum Trigger {
  COMPLETE,
  PROVISIONAL,
  CUTOFF,
  OVERDUE,
  REVISION
}
