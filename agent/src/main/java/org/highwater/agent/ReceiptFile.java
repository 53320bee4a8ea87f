package org.highwater.agent;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.highwater.core.catalog.Receipt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest {@link Receipt} of a process's switches across its restarts. Safe for any
 * thread.
 *
 * <p>The file holds the cluster, the term and the index (8 bytes each), and their CRC-32C. The
 * trail follows, after a byte with its length, and then a CRC-32C of it all. The file is written in
 * place and never synced, since a lost receipt only makes for one witness fewer.
 */
final class ReceiptFile {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptFile.class);
  private static final int FIXED_BYTES = 3 * Long.BYTES + 1 + 2 * Integer.BYTES;

  private final Path file;
  private final Executor writer;
  private final AtomicBoolean isDue = new AtomicBoolean();
  private volatile Receipt latest;
  private boolean hasFailed;

  /**
   * @param writer may delay each write, so that one covers many receipts
   */
  ReceiptFile(Path file, Executor writer) {
    this.file = file;
    this.writer = writer;
    latest = read(file);
  }

  Receipt latest() {
    return latest;
  }

  void keep(Receipt receipt) {
    latest = receipt;
    if (!isDue.getAndSet(true)) {
      writer.execute(this::write);
    }
  }

  private static Receipt read(Path file) {
    try {
      ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file));
      long cluster = in.getLong();
      long term = in.getLong();
      long index = in.getLong();
      requireChecksum(in);
      return new Receipt(cluster, term, index, in.hasRemaining() ? readTrail(in) : List.of());
    } catch (IOException | BufferUnderflowException absentOrDamaged) {
      return Receipt.NONE;
    }
  }

  private static List<Long> readTrail(ByteBuffer in) throws IOException {
    List<Long> trail = Stream.generate(in::getLong).limit(Byte.toUnsignedInt(in.get())).toList();
    requireChecksum(in);
    return trail;
  }

  private static void requireChecksum(ByteBuffer in) throws IOException {
    if (checksum(in) != in.getInt()) {
      throw new IOException("the receipt fails its checksum");
    }
  }

  private synchronized void write() {
    isDue.set(false);
    Receipt receipt = latest;
    ByteBuffer out = ByteBuffer.allocate(FIXED_BYTES + receipt.trail().size() * Long.BYTES);
    out.putLong(receipt.cluster()).putLong(receipt.term()).putLong(receipt.index());
    out.putInt(checksum(out)).put((byte) receipt.trail().size());
    receipt.trail().forEach(out::putLong);
    try {
      Files.write(file, out.putInt(checksum(out)).array(), CREATE, WRITE);
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        LOG.warn("Cannot write {}, so a restart would forget the receipt: {}", file, e.toString());
      }
      hasFailed = true;
    }
  }

  private static int checksum(ByteBuffer upToItsPosition) {
    CRC32C crc = new CRC32C();
    crc.update(upToItsPosition.duplicate().flip());
    return (int) crc.getValue();
  }
}
