package org.highwater.wire.codec;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.highwater.wire.message.PlanUpdate;

/**
 * Deflates the entries of a large update of the plan. Every switch is sent a copy of its own, so
 * 2,000 queries for 20,000 switches would otherwise be several gigabytes.
 */
public final class PlanCompression {
  /** Fewer entries take about two TLS records as they are. */
  private static final int MANY_ENTRIES = 256;

  private PlanCompression() {}

  /** Returns an update that means the same, and is smaller if it has many entries. */
  public static PlanUpdate compress(PlanUpdate update) {
    if (update.getEntriesCount() < MANY_ENTRIES) {
      return update;
    }
    PlanUpdate entries = PlanUpdate.newBuilder().addAllEntries(update.getEntriesList()).build();
    try (InputStream deflated = new DeflaterInputStream(entries.toByteString().newInput())) {
      return update.toBuilder()
          .clearEntries()
          .setDeflatedEntries(ByteString.readFrom(deflated))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The entries of an update, whether it is compressed or not. */
  public static List<ByteString> entries(PlanUpdate update) {
    if (update.getDeflatedEntries().isEmpty()) {
      return update.getEntriesList();
    }
    try (InputStream inflated = new InflaterInputStream(update.getDeflatedEntries().newInput())) {
      byte[] bytes = inflated.readNBytes(Messages.MAX_BYTES);
      if (inflated.read() >= 0) {
        throw new BadFrameException("a plan is larger than any message may be");
      }
      return PlanUpdate.parseFrom(bytes).getEntriesList();
    } catch (IOException e) {
      throw new BadFrameException("a plan's entries cannot be inflated: " + e.getMessage());
    }
  }
}
