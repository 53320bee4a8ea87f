package org.highwater.state.store;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.LongFunction;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.catalog.AnswerLog.Published;
import org.highwater.core.query.Query;
import org.highwater.state.message.AnswerHead;
import org.jspecify.annotations.Nullable;

/**
 * The panes of sliding windows and series. Each is saved with the answer whose last epoch it holds,
 * so what an answer has counted is as safe as the answer. A row is that answer's head.
 */
public final class PaneTable {
  /**
   * An answer may lack a revision that was proposed up to this long before it. The contract allows
   * 3 s, and the two times are by different clocks.
   */
  private static final long UNSEEN_REVISION_MS = 2_500;

  private final Tables store;

  public PaneTable(Tables store) {
    this.store = store;
  }

  /** Call it before the answer is known to be published, since a reader then counts on the pane. */
  public void save(AnswerHead head) {
    store.write(
        new Changes()
            .put(
                Table.PANES,
                Keys.of(head.getEpoch(), head.getQuery(), head.getRevision()),
                head.toByteArray()));
  }

  /** Null if there is none. Reads the disk. */
  public byte @Nullable [] read(long query, long epoch, int revision) {
    AnswerHead head = head(query, epoch, revision);
    return head == null ? null : Zstd.decompress(head.getPane().toByteArray());
  }

  /** The pane of an epoch's newest revision. Reads the disk. */
  public Optional<byte[]> readLast(long query, long epoch) {
    int revisions = 0;
    while (head(query, epoch, revisions) != null) {
      revisions++;
    }
    return Optional.ofNullable(revisions == 0 ? null : read(query, epoch, revisions - 1));
  }

  private @Nullable AnswerHead head(long query, long epoch, int revision) {
    byte[] row = store.get(Table.PANES, Keys.of(epoch, query, revision));
    try {
      return row == null ? null : AnswerHead.parseFrom(row);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Whether an offered answer counts all that it must of its earlier epochs: every revision 0, and
   * every later revision but the very recent.
   *
   * @param latest by epoch, the query's newest revision; null once the epoch is finalized
   */
  public boolean countsAllItMust(AnswerHead offered, LongFunction<@Nullable Published> latest) {
    long epoch = offered.getEpoch() - offered.getEarlierRevisionsCount();
    for (int counted : offered.getEarlierRevisionsList()) {
      Published newest = latest.apply(epoch);
      if (newest == null ? counted == SavedPane.NONE : newest.revision() > counted) {
        AnswerHead next = head(offered.getQuery(), epoch, counted + 1);
        if (next != null
            && (counted == SavedPane.NONE
                || offered.getProposedAtMs() - next.getProposedAtMs() > UNSEEN_REVISION_MS)) {
          return false;
        }
      }
      epoch++;
    }
    return true;
  }

  /** Drops the panes that no window from this epoch on covers, and that no series needs. */
  public void keepFrom(long epoch, long firstUnrolledEpoch) {
    long first = Math.min(firstUnrolledEpoch, epoch - Query.MAX_WINDOW_EPOCHS);
    store.write(new Changes().dropBelow(Table.PANES, Math.max(0, first)));
  }
}
