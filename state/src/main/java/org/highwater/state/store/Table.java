package org.highwater.state.store;

/** The store's tables. Every key is a row of non-negative numbers, and sorts as that row does. */
public enum Table {
  /**
   * (epoch, query, revision) to the answer: see {@link AnswerTable}. Epoch first, so that expiry is
   * one range.
   */
  ANSWERS,
  /** (stream position) to the answer's key. Small, so that a narrowed stream reads little. */
  POSITIONS,
  /** (sequence) to an entry of the audit log. */
  AUDIT,
  /** (epoch, query, revision) to a pane, until no window covers it and its minute is rolled up. */
  PANES,
  /** (minute, query, resolution) to the panes of a series' step, added up, until its hour ends. */
  POOLED_STEPS,
  /** (page) to some of a rule's alerts that wait for their webhook, and the next page's number. */
  ALERT_PAGES
}
