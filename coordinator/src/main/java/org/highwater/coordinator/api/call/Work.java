package org.highwater.coordinator.api.call;

/**
 * The kinds of a request's work. Each has its own threads and queue, so a request that waits for
 * its turn holds no thread, and delays no other kind.
 */
public enum Work {
  GENERAL,

  /** Pricing or changing one query. */
  PLANNING,

  /** Cancelling a query, which needs no pricing. */
  CANCELLING,

  /** Assessing and saving a part of a batch. */
  DRAFTING,

  /** Reading the entries of a prefix list from a request. */
  PARSING,

  /** Writing out a reply, or a piece of one, that may take megabytes. */
  WRITING,

  /** Writing out the entries of a prefix list. */
  LISTING,

  /** Reading a series from the disk, which may take a second. */
  SERIES,
  /** Writing out the answers for Prometheus. */
  SCRAPING
}
