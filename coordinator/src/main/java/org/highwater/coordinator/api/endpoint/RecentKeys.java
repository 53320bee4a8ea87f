package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.stream.AnswerExcerpt;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.Rates;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of every answer and revision that was published in the last minute. No one answer
 * shows them all while some switches are late, so live key lists and peaks read these.
 *
 * <p>It parses only as many keys of an answer as are asked for. Of those it remembers the ones that
 * no later answer has surpassed, as a sliding maximum does, which is about four for a steady key. A
 * scrape therefore reads only the answers that are new since the last, which for a backlog is less
 * work than publishing them was. Any thread may use it.
 */
public final class RecentKeys {
  private static final long SPAN_MS = 60_000;

  /**
   * A key takes about 200 bytes, so this is a tenth of the heap. Further answers are read again.
   */
  private static final long MAX_REMEMBERED_KEYS = Runtime.getRuntime().maxMemory() / 2_000;

  /**
   * The largest keys of one answer or revision.
   *
   * @param keyCount how many the whole answer lists
   * @param readKeys how many were read, of which a remembered listing has only some left
   */
  record Listing(
      long epoch,
      int revision,
      long publishedAtMs,
      int coveredEpochs,
      int keyCount,
      int readKeys,
      List<ListedKey> keys) {
    boolean hasRead(int wantedKeys) {
      return readKeys >= Math.min(wantedKeys, keyCount);
    }

    private Listing with(List<ListedKey> fewer) {
      return new Listing(epoch, revision, publishedAtMs, coveredEpochs, keyCount, readKeys, fewer);
    }
  }

  /**
   * A key as it was in the answer that gave it the highest value.
   *
   * @param shown that value: a sum's rate, or a distinct count as it is
   */
  record Peak(ListedKey listed, Listing source, double shown) {}

  /**
   * @param largest highest first
   * @param leastKeyCount there are at least this many different keys. It is more than {@code
   *     largest} has if any were left out.
   */
  record Peaks(List<Peak> largest, int leastKeyCount) {}

  /** One request's last minute, and the epochs that got an answer or a revision in it. */
  record Minute(long sinceMs, List<Long> epochs) {}

  private record Name(long query, long epoch, int revision) {}

  private final Backend backend;
  private final Map<Name, Listing> remembered = new ConcurrentHashMap<>();
  private final AtomicLong rememberedKeys = new AtomicLong();

  public RecentKeys(Backend backend) {
    this.backend = backend;
  }

  Minute lastMinute() {
    long sinceMs = backend.fleet().clusterTimeMs() - SPAN_MS;
    List<Long> epochs = backend.state().answers().epochsWrittenSince(sinceMs);
    Set<Long> wanted = Set.copyOf(epochs);
    remembered.keySet().removeIf(name -> !wanted.contains(name.epoch()));
    rememberedKeys.set(remembered.values().stream().mapToLong(one -> one.keys().size()).sum());
    return new Minute(sinceMs, epochs);
  }

  /** Answers are sorted, so the largest peaks are among the largest keys of each. */
  Peaks peaks(long query, Query asked, Minute minute, int most) {
    Map<List<Object>, Peak> peaks = new LinkedHashMap<>();
    int keyCount = 0;
    for (Listing listing : listings(query, minute, most)) {
      keyCount = Math.max(keyCount, listing.keyCount());
      List<ListedKey> unsurpassed = new ArrayList<>();
      Query covered = asked.withWindowEpochs(listing.coveredEpochs());
      for (ListedKey key : listing.keys()) {
        Peak peak = new Peak(key, listing, Rates.perSecond(covered, key.estimate()));
        Peak later = peaks.get(key.key());
        if (later == null || peak.shown() > later.shown()) {
          peaks.put(key.key(), peak);
          unsurpassed.add(key);
        }
      }
      remember(query, listing.with(unsurpassed));
    }
    return new Peaks(
        peaks.values().stream()
            .sorted(Comparator.comparingDouble(Peak::shown).reversed())
            .limit(most)
            .toList(),
        Math.max(keyCount, peaks.size()));
  }

  private void remember(long query, Listing listing) {
    Name name = new Name(query, listing.epoch(), listing.revision());
    if (rememberedKeys.get() < MAX_REMEMBERED_KEYS || remembered.containsKey(name)) {
      Listing before = remembered.put(name, listing);
      rememberedKeys.addAndGet(
          listing.keys().size() - (before == null ? 0L : before.keys().size()));
    }
  }

  /** The last to be published comes first. */
  private List<Listing> listings(long query, Minute minute, int most) {
    List<Listing> all = new ArrayList<>();
    for (long epoch : minute.epochs().reversed()) {
      for (int revision = 0; ; revision++) {
        Listing next = remembered.get(new Name(query, epoch, revision));
        if (next == null || (next.publishedAtMs() >= minute.sinceMs() && !next.hasRead(most))) {
          next = read(query, epoch, revision, most);
        }
        if (next == null) {
          break;
        } else if (next.publishedAtMs() >= minute.sinceMs()) {
          all.add(next);
        } else {
          remember(query, next.with(List.of()));
        }
      }
    }
    all.sort(Comparator.comparingLong(Listing::publishedAtMs));
    return all.reversed();
  }

  /** Reads so many of an answer's keys from the disk. Returns null if the answer is not kept. */
  @Nullable Listing read(long query, long epoch, int revision, int keys) {
    byte[] json = backend.state().answers().read(query, epoch, revision);
    if (json == null) {
      return null;
    }
    JsonNode excerpt = QueryJson.readTree(AnswerExcerpt.ofLargest(keys).of(json));
    Answer answer = AnswerJson.parse(excerpt);
    return new Listing(
        epoch,
        revision,
        answer.publishedAtMs(),
        answer.coveredEpochs(),
        excerpt.path("key_count").asInt(),
        answer.keys().size(),
        answer.keys());
  }
}
