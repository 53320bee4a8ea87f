package org.highwater.agent;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.highwater.core.catalog.Receipt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest {@link Receipt} of a process's switches across its restarts. Safe for any
 * thread.
 *
 * <p>The file holds the cluster, the term and the index (8 bytes each), and their CRC-32C. It is
 * written in place and never synced, since a lost receipt only makes for one witness fewer.
 */
final class ReceiptFile {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptFile.class);
  private static final int CONTENT_BYTES = 3 * Long.BYTES;
  private static final int FILE_BYTES = CONTENT_BYTES + Integer.BYTES;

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
      return in.limit() >= FILE_BYTES && in.getInt(CONTENT_BYTES) == checksum(in)
          ? new Receipt(in.getLong(), in.getLong(), in.getLong())
          : Receipt.NONE;
    } catch (IOException absentOrUnreadable) {
      return Receipt.NONE;
    }
  }

  private synchronized void write() {
    isDue.set(false);
    Receipt receipt = latest;
    ByteBuffer out = ByteBuffer.allocate(FILE_BYTES);
    out.putLong(receipt.cluster()).putLong(receipt.term()).putLong(receipt.index());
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

  private static int checksum(ByteBuffer content) {
    CRC32C crc = new CRC32C();
    crc.update(content.slice(0, CONTENT_BYTES));
    return (int) crc.getValue();
  }
}
