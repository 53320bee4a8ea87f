package org.highwater.state.model;

import org.highwater.core.json.SplitAnswer;

/**
 * One published answer or revision.
 *
 * @param position its place among all of them: rising, and the same on every coordinator
 */
public record StreamEvent(long position, long query, long epoch, SplitAnswer answer) {
  /** Never to be modified. */
  public byte[] json() {
    return answer.join();
  }
}
