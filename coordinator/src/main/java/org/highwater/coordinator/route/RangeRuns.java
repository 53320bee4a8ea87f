package org.highwater.coordinator.route;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;

/**
 * Reads the runs of a range's keys from its earlier answers. A steady flood moves between those
 * keys, so a run may have epochs that list another one.
 */
public final class RangeRuns {
  /** A flood that moves between a prefix and its halves repeats a half within so many waits. */
  private static final int REPEAT_WAITS = 4;

  /**
   * @param parents of the listed prefixes
   * @param around all prefixes that are wider than a listed one, and contain it
   */
  private record Listing(Set<Prefix> listed, Set<Prefix> parents, Set<Prefix> around) {
    static Listing of(Set<String> keys) {
      Listing listing = new Listing(new HashSet<>(), new HashSet<>(), new HashSet<>());
      for (String key : keys) {
        Prefix prefix = Prefixes.parse(key).orElseThrow();
        listing.listed.add(prefix);
        listing.parents.add(parentOf(prefix));
        int length = prefix.length() - 1;
        while (length >= 0 && listing.around.add(prefix.withLength(length))) {
          length--;
        }
      }
      return listing;
    }

    boolean continues(Prefix prefix) {
      return parents.contains(parentOf(prefix))
          || IntStream.range(0, prefix.length())
              .mapToObj(prefix::withLength)
              .anyMatch(listed::contains);
    }

    private static Prefix parentOf(Prefix prefix) {
      return prefix.withLength(prefix.length() - 1);
    }
  }

  private final LongFunction<Optional<Set<String>>> keysAt;
  private final Map<Long, Optional<Listing>> listings = new HashMap<>();

  /**
   * @param keysAt an epoch's keys, or nothing if its answer is not kept
   */
  public RangeRuns(LongFunction<Optional<Set<String>>> keysAt) {
    this.keysAt = keysAt;
  }

  /**
   * A prefix continues the run of itself, of the other half of its parent, and of any prefix around
   * it. It never continues a narrower one's, or a fading flood on one host would raise its whole
   * network.
   */
  public boolean goesOn(String key, long epoch) {
    Prefix prefix = Prefixes.parse(key).orElseThrow();
    return at(epoch).filter(listing -> listing.continues(prefix)).isPresent();
  }

  /**
   * Where the run of a key that is listed in this epoch began, as a route needs it: <em>with a
   * listing of the key itself, at least its wait ago</em>. Other keys only bridge the epochs
   * between. One host's flood lists a prefix for less than its wait before it lists the host, and
   * again after, so no part of the key may have been listed since a wait before that start.
   *
   * @param earliestEpoch a bridged run begins no sooner
   * @return the latest such start, or nothing if the key must go on waiting
   */
  public OptionalLong ownStart(String key, long epoch, int waitEpochs, long earliestEpoch) {
    Prefix prefix = Prefixes.parse(key).orElseThrow();
    long apart = waitEpochs - 1L;
    // For no longer does mitigate remember a host's alert, which may explain the first listing.
    long reach = Math.max(apart, Math.min(REPEAT_WAITS * apart, Query.MAX_WINDOW_EPOCHS));
    boolean isBridged = false;
    for (long start = epoch; start >= epoch - reach; start--) {
      boolean isListed = start == epoch || lists(start, prefix);
      if (!isListed && !goesOn(key, start)) {
        break;
      }
      isBridged |= !isListed;
      if (isListed && start <= epoch - apart) {
        return !isBridged || (start >= earliestEpoch && hasNoPart(prefix, start - apart, epoch))
            ? OptionalLong.of(start)
            : OptionalLong.empty();
      }
    }
    return OptionalLong.empty();
  }

  private boolean lists(long epoch, Prefix prefix) {
    return at(epoch).filter(listing -> listing.listed.contains(prefix)).isPresent();
  }

  private boolean hasNoPart(Prefix prefix, long fromEpoch, long untilEpoch) {
    return LongStream.range(fromEpoch, untilEpoch)
        .allMatch(epoch -> at(epoch).filter(all -> !all.around.contains(prefix)).isPresent());
  }

  private Optional<Listing> at(long epoch) {
    return listings.computeIfAbsent(epoch, unread -> keysAt.apply(epoch).map(Listing::of));
  }
}
