package org.highwater.client;

import org.jspecify.annotations.Nullable;

/**
 * What to follow. There is no "from now": a stream that lost its coordinator before its first event
 * could then not be resumed without a gap.
 *
 * @param query a query's id, several with commas between them, or null for all queries
 * @param lastEventId where an earlier stream stopped, or null; overrides {@code fromEpoch}
 */
public record StreamStart(long fromEpoch, @Nullable String query, @Nullable String lastEventId) {
  public static StreamStart fromEpoch(long epoch) {
    return new StreamStart(epoch, null, null);
  }

  public StreamStart onlyQuery(String id) {
    return new StreamStart(fromEpoch, id, lastEventId);
  }

  public StreamStart after(@Nullable String eventId) {
    return new StreamStart(fromEpoch, query, eventId);
  }

  String path() {
    return "/v1/answers/stream?switches=once&from_epoch="
        + fromEpoch
        + (query == null ? "" : "&query=" + Request.escape(query));
  }
}
