package org.highwater.core.answer;

import java.util.List;

/**
 * What the log saves with the answer of a window, for the later windows that cover its epoch.
 *
 * @param content the epoch's pane, which only the report path reads
 * @param earlierRevisions for each earlier epoch of the answer's window, the revision whose pane it
 *     counts, or {@link #NONE}
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record SavedPane(byte[] content, List<Integer> earlierRevisions) {
  public static final int NONE = -1;
}
