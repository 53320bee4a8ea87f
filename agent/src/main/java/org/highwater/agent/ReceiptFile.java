package org.highwater.agent;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.highwater.core.catalog.Receipt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Receipt}s of a process's switches across its restarts. Safe for any thread.
 *
 * <p>For each, the file holds the cluster, the term and the index (8 bytes each), and their
 * CRC-32C. The trail follows, after a byte with its length, and then a CRC-32C of all so far. The
 * file is written in place and never synced, since a lost receipt only makes for one witness fewer.
 */
final class ReceiptFile {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptFile.class);
  private static final int FIXED_BYTES = 3 * Long.BYTES + 1 + 2 * Integer.BYTES;

  private final Path file;
  private final Executor writer;
  private final AtomicBoolean isDue = new AtomicBoolean();
  private volatile List<Receipt> held;
  private boolean hasFailed;

  /**
   * @param writer may delay each write, so that one covers many receipts
   */
  ReceiptFile(Path file, Executor writer) {
    this.file = file;
    this.writer = writer;
    held = read(file);
  }

  List<Receipt> held() {
    return held;
  }

  void keep(Receipt receipt) {
    held = receipt.keptWith(held);
    if (!isDue.getAndSet(true)) {
      writer.execute(this::write);
    }
  }

  private static List<Receipt> read(Path file) {
    List<Receipt> sound = new ArrayList<>();
    try {
      for (ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file)); in.hasRemaining(); ) {
        long cluster = in.getLong();
        long term = in.getLong();
        long index = in.getLong();
        requireChecksum(in);
        sound.add(new Receipt(cluster, term, index, in.hasRemaining() ? readTrail(in) : List.of()));
      }
    } catch (IOException | BufferUnderflowException absentOrDamaged) {
      LOG.debug("{} has {} sound receipts", file, sound.size());
    }
    return List.copyOf(sound);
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
    List<Receipt> all = held;
    ByteBuffer out =
        ByteBuffer.allocate(
            all.stream().mapToInt(one -> FIXED_BYTES + one.trail().size() * Long.BYTES).sum());
    for (Receipt receipt : all) {
      out.putLong(receipt.cluster()).putLong(receipt.term()).putLong(receipt.index());
      out.putInt(checksum(out)).put((byte) receipt.trail().size());
      receipt.trail().forEach(out::putLong);
      out.putInt(checksum(out));
    }
    try {
      Files.write(file, out.array(), CREATE, WRITE);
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
