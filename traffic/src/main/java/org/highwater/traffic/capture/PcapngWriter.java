package org.highwater.traffic.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.live.LossLog;
import org.highwater.traffic.pcap.Pcapng;

/**
 * Writes a capture as pcapng from which a switch elsewhere learns all that the capture knows. Each
 * packet of the wire is flagged as inbound. Each account becomes a statistics block, whose drops
 * are upper bounds. A gap ends the section, since nothing is captured between two sections.
 */
public final class PcapngWriter implements CaptureSink {
  private static final short ETHERNET = 1;

  private static final class Interface {
    final String name;
    long cardDrops;
    long kernelDrops;

    /** By the time up to which they were lost, which no statistics block has reached. */
    final NavigableMap<Long, Long> undeclared = new TreeMap<>();

    Interface(String name) {
      this.name = name;
    }
  }

  private final OutputStream out;
  private final LongSupplier unixMs;
  private final List<Interface> interfaces;
  private final ByteBuffer block = ByteBuffer.allocate(2 * Frame.SNAPSHOT_BYTES);
  private final LossLog log = new LossLog();

  /** The end of a gap that no statistics block has passed; otherwise negative. */
  private long gapUntilMs = -1;

  private long countedMs;

  /**
   * Its methods throw {@link UncheckedIOException} if the output fails.
   *
   * @param unixMs the clock by which frames are stamped, which the reader compares with its own
   */
  public PcapngWriter(OutputStream output, List<String> cards, LongSupplier unixMs) {
    this.unixMs = unixMs;
    out = new BufferedOutputStream(output, 1 << 16);
    interfaces = cards.stream().map(Interface::new).toList();
    beginSection();
  }

  @Override
  public boolean hasRoomFor(int trains) {
    return true;
  }

  @Override
  public void packets(Frame frame, int count) {
    begin(Pcapng.ENHANCED_PACKET).putInt(frame.card).putLong(frame.timeMs * 1000);
    block
        .putInt(frame.capturedBytes)
        .putInt(frame.wireBytes)
        .put(frame.bytes, 0, frame.capturedBytes);
    option(Pcapng.FLAGS_OPTION, Integer.BYTES).putInt(Pcapng.INBOUND);
    end(count);
  }

  @Override
  public void lost(int card, Counter why, long fromMs, long untilMs, InputLoss loss) {
    log.note(why, untilMs, () -> Capture.advice(why));
    // pcapng counts no bytes, so the reader takes each drop for a jumbo packet.
    long packets =
        Math.max(
            loss.dropped().packets(),
            Math.ceilDiv(loss.dropped().bytes(), InputSampling.JUMBO_PACKET_BYTES));
    if (why == Counter.CARD_DROPS) {
      interfaces.get(card).cardDrops += packets;
    } else {
      interfaces.get(card).undeclared.merge(untilMs, packets, Long::sum);
    }
  }

  @Override
  public void gap(Counter why, long fromMs, long untilMs) {
    log.note(why, untilMs, () -> Capture.advice(why));
    if (gapUntilMs < 0) {
      beginSection();
    }
    gapUntilMs = why == Counter.LISTENER_CLOCK_STEPS ? untilMs : Math.max(gapUntilMs, untilMs);
  }

  @Override
  public void counted(long untilMs) {
    countedMs = untilMs;
  }

  @Override
  public void accounted(long untilMs) {
    if (gapUntilMs >= 0) {
      beginSection();
      gapUntilMs = untilMs >= gapUntilMs ? -1 : gapUntilMs;
    }
    for (int id = 0; id < interfaces.size(); id++) {
      Interface each = interfaces.get(id);
      while (!each.undeclared.isEmpty() && each.undeclared.firstKey() <= untilMs) {
        each.kernelDrops += each.undeclared.pollFirstEntry().getValue();
      }
      begin(Pcapng.STATISTICS).putInt(id).putLong(untilMs * 1000);
      if (countedMs > 0) {
        option(Pcapng.END_TIME_OPTION, Long.BYTES).putLong(countedMs * 1000);
      }
      option(Pcapng.WRITTEN_TIME_OPTION, Long.BYTES).putLong(unixMs.getAsLong() * 1000);
      option(Pcapng.INTERFACE_DROPS_OPTION, Long.BYTES).putLong(each.cardDrops);
      option(Pcapng.KERNEL_DROPS_OPTION, Long.BYTES).putLong(each.kernelDrops);
      end(1);
    }
    try {
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void beginSection() {
    begin(Pcapng.SECTION)
        .putInt(Pcapng.BYTE_ORDER)
        .putShort((short) 1)
        .putShort((short) 0)
        .putLong(-1);
    text(Pcapng.APPLICATION_OPTION, Pcapng.OWN_APPLICATION);
    end(1);
    for (Interface each : interfaces) {
      each.cardDrops = 0;
      each.kernelDrops = 0;
      begin(Pcapng.INTERFACE).putShort(ETHERNET).putShort((short) 0).putInt(Frame.SNAPSHOT_BYTES);
      text(Pcapng.NAME_OPTION, each.name);
      end(1);
    }
  }

  private ByteBuffer begin(int type) {
    return block.clear().putInt(type).putInt(0);
  }

  private void text(int code, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    option(code, bytes.length).put(bytes);
  }

  /** Pads what came before, and begins an option. */
  private ByteBuffer option(int code, int length) {
    while (block.position() % Integer.BYTES != 0) {
      block.put((byte) 0);
    }
    return block.putShort((short) code).putShort((short) length);
  }

  private void end(int copies) {
    int length = option(0, 0).position() + Integer.BYTES;
    block.putInt(length).putInt(Integer.BYTES, length);
    try {
      for (int copy = 0; copy < copies; copy++) {
        out.write(block.array(), block.arrayOffset(), length);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
