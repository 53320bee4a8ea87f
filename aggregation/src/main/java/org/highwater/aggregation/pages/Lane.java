package org.highwater.aggregation.pages;

import java.util.Arrays;

/** A growing array of words, in pooled pages. Its user locks it. */
public final class Lane {
  private static final int PAGE_WORDS = 512;
  private static final int MAX_PAGES_AT_ONCE = 4;

  private final Pages source;
  private long[] pages = new long[2];
  private int pageCount;
  private int words;

  public Lane(Pages source) {
    this.source = source;
  }

  public int words() {
    return words;
  }

  /** Returns false, and adds nothing, if the pool has no room. */
  public boolean append(long[] rows, int from, int length) {
    while ((long) pageCount * PAGE_WORDS < (long) words + length) {
      // Neighbouring pages share the entries of the page tables, which a virtual machine is slow to
      // fetch.
      int count = Math.clamp(Integer.highestOneBit(pageCount / 4), 1, MAX_PAGES_AT_ONCE);
      long first = source.take(count * PAGE_WORDS);
      if (first == Pages.NO_ROOM) {
        return false;
      }
      pages = pageCount + count <= pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
      for (int page = 0; page < count; page++) {
        pages[pageCount++] = first + (long) page * PAGE_WORDS;
      }
    }
    write(words, rows, from, length);
    words = Math.addExact(words, length);
    return true;
  }

  /** Overwrites so many words from a position on. */
  public void write(int position, long[] rows, int from, int length) {
    for (int page = position / PAGE_WORDS, at = position % PAGE_WORDS, done = 0;
        done < length;
        page++, at = 0) {
      int part = Math.min(length - done, PAGE_WORDS - at);
      source.write(pages[page], at, rows, from + done, part);
      done += part;
    }
  }

  /** Copies out so many words from a position on. */
  public void read(int position, long[] rows, int to, int length) {
    for (int page = position / PAGE_WORDS, at = position % PAGE_WORDS, done = 0;
        done < length;
        page++, at = 0) {
      int part = Math.min(length - done, PAGE_WORDS - at);
      source.read(pages[page], at, rows, to + done, part);
      done += part;
    }
  }
}
