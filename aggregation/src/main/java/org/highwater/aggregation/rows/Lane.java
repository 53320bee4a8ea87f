package org.highwater.aggregation.rows;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;

/** A growing array of rows of one length, in pooled pages. Its user locks it. */
final class Lane {
  private static final int PAGE_ROWS = 512;

  private final Pages source;
  private final int pageWords;
  private final List<LongBuffer> pages = new ArrayList<>();
  private int words;

  /**
   * @param stride the words of a row
   */
  Lane(Pages source, int stride) {
    this.source = source;
    pageWords = PAGE_ROWS / Integer.highestOneBit(stride) * stride;
  }

  int words() {
    return words;
  }

  /** Returns false, and adds nothing, if the pool has no room. */
  boolean append(long[] rows, int from, int length) {
    while ((long) pages.size() * pageWords < (long) words + length) {
      LongBuffer page = source.take(pageWords);
      if (page == null) {
        return false;
      }
      pages.add(page);
    }
    write(words, rows, from, length);
    words = Math.addExact(words, length);
    return true;
  }

  /** Overwrites so many words from a position on. */
  void write(int position, long[] rows, int from, int length) {
    for (int page = position / pageWords, at = position % pageWords, done = 0;
        done < length;
        page++, at = 0) {
      int part = Math.min(length - done, pageWords - at);
      pages.get(page).put(at, rows, from + done, part);
      done += part;
    }
  }

  /** Copies out so many words from a position on. */
  void read(int position, long[] rows, int to, int length) {
    for (int page = position / pageWords, at = position % pageWords, done = 0;
        done < length;
        page++, at = 0) {
      int part = Math.min(length - done, pageWords - at);
      pages.get(page).get(at, rows, to + done, part);
      done += part;
    }
  }
}
