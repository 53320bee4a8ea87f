package org.highwater.consensus.recovery;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.highwater.consensus.seats.ClockOffset;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.core.time.TimeMemory;
import org.jspecify.annotations.Nullable;

/**
 * A high-water mark of what other nodes may rely on this one to remember. A node raises it before
 * it votes, stands, acknowledges an entry or acts on a commit. It lives in memory that outlasts the
 * process but not the machine, so no copy of a disk can bring an old one back. Safe for any thread.
 *
 * <p>Its layout is: term (8 bytes), acknowledged entry (16), committed entry (16), and {@link
 * Holder} as JSON.
 */
public final class DurabilityMark {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int NUMBERS_BYTES = 5 * Long.BYTES;

  /** Where the mark is kept. */
  public interface Memory {
    /** What was last written, or nothing if there is any doubt of that. */
    Optional<byte[]> read();

    /** Once this returns, no earlier content can be read. */
    void write(byte[] content);
  }

  /**
   * Whose mark this is, and what that node knew of the others.
   *
   * @param caughtUp the run that the mark speaks for in full, or {@link Run#NONE}
   * @param unbroken the last of the runs that have followed each other under this mark since one
   *     caught up
   * @param timeOffsetMs as in {@link TimeMemory}
   */
  record Holder(
      SeatTable table,
      Map<String, ClockOffset> offsets,
      Run caughtUp,
      Run unbroken,
      @Nullable Long timeOffsetMs) {}

  private final Memory memory;
  private final TimeMemory time = new TimeMemory();
  private long term;
  private LogPosition acknowledged = LogPosition.NONE;
  private LogPosition committed = LogPosition.NONE;
  private byte[] holder = {};

  public DurabilityMark(Memory memory) {
    this.memory = memory;
  }

  /** Takes up the mark that an earlier process left, if there is one. */
  synchronized Optional<Holder> recall() {
    Optional<byte[]> content = memory.read();
    if (content.isEmpty()) {
      return Optional.empty();
    }
    try {
      byte[] json = Arrays.copyOfRange(content.get(), NUMBERS_BYTES, content.get().length);
      Holder found = JSON.readValue(json, Holder.class);
      ByteBuffer in = ByteBuffer.wrap(content.get());
      term = in.getLong();
      acknowledged = new LogPosition(in.getLong(), in.getLong());
      committed = new LogPosition(in.getLong(), in.getLong());
      holder = json;
      Optional.ofNullable(found.timeOffsetMs()).ifPresent(time::keep);
      return Optional.of(found);
    } catch (IOException ofAnotherRelease) {
      return Optional.empty();
    }
  }

  /** Call it before another node can learn that this one is in that term, or holds that entry. */
  public synchronized void raise(long toTerm, LogPosition entry) {
    if (toTerm > term || !acknowledged.reaches(entry)) {
      term = Math.max(term, toTerm);
      acknowledged = acknowledged.max(entry);
      write();
    }
  }

  /** Call it before the commit of that entry, which this node holds, has any effect. */
  public synchronized void onCommitted(LogPosition entry) {
    if (!committed.reaches(entry) || !acknowledged.reaches(entry)) {
      term = Math.max(term, entry.term());
      acknowledged = acknowledged.max(entry);
      committed = committed.max(entry);
      write();
    }
  }

  /** It is written with the holder, which is at each poll. */
  public TimeMemory time() {
    return time;
  }

  synchronized long term() {
    return term;
  }

  public synchronized LogPosition committed() {
    return committed;
  }

  synchronized boolean isReachedBy(DiskContents disk) {
    return disk.term() >= term && disk.last().reaches(acknowledged);
  }

  synchronized void setHolder(Holder now) throws IOException {
    holder = JSON.writeValueAsBytes(now);
    write();
  }

  /** A new run has acknowledged nothing. Terms and commits still stand, within one cluster. */
  synchronized void startOver(Holder now, boolean isSameCluster) throws IOException {
    term = isSameCluster ? term : 0;
    acknowledged = LogPosition.NONE;
    committed = isSameCluster ? committed : LogPosition.NONE;
    setHolder(now);
  }

  private void write() {
    ByteBuffer out = ByteBuffer.allocate(NUMBERS_BYTES + holder.length).putLong(term);
    out.putLong(acknowledged.term()).putLong(acknowledged.index());
    out.putLong(committed.term()).putLong(committed.index());
    memory.write(out.put(holder).array());
  }
}
