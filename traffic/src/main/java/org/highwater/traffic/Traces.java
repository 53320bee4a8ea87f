package org.highwater.traffic;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.highwater.traffic.decode.Bytes;
import org.highwater.traffic.decode.Counters;
import org.highwater.traffic.decode.EdgeInterfaces;
import org.highwater.traffic.decode.MalformedInputException;
import org.highwater.traffic.decode.ReadBuffer;
import org.highwater.traffic.decode.StreamDecoder;
import org.highwater.traffic.ipfix.IpfixDecoder;
import org.highwater.traffic.pcap.PcapDecoder;
import org.highwater.traffic.pcap.PcapngDecoder;
import org.jspecify.annotations.Nullable;

/** Opens trace files. Each takes one file descriptor until it ends, and at most 64 kB of buffer. */
public final class Traces {
  private Traces() {}

  /**
   * Opens an IPFIX, pcap or pcapng file, whatever its name. Damage is found only when read.
   *
   * @param shiftMs added to every record's time
   */
  public static RecordSource open(Path file, long shiftMs) throws IOException {
    return open(file, shiftMs, EdgeInterfaces.ALL);
  }

  static RecordSource open(Path file, long shiftMs, EdgeInterfaces edges) throws IOException {
    long length = Files.isRegularFile(file) ? Files.size(file) : Long.MAX_VALUE;
    // Not a channel, which an interrupt of the reading thread would close.
    PipeSource.Opener opener = () -> new FileInputStream(file.toFile());
    return new TraceSource(
        file.toString(),
        opener.open(),
        length == Long.MAX_VALUE ? null : opener,
        length,
        shiftMs,
        edges);
  }

  /** Chooses by the first bytes. Null for an empty stream. */
  static @Nullable StreamDecoder decoder(
      ReadBuffer window, Counters counters, EdgeInterfaces edges, boolean live) throws IOException {
    if (window.fill(4)) {
      int magic = Bytes.i32(window.bytes, window.position());
      if (IpfixDecoder.recognises(magic)) {
        return new IpfixDecoder(window, counters, edges);
      }
      if (PcapDecoder.recognises(magic)) {
        if (live) {
          throw PcapngDecoder.foreignCapture();
        }
        return new PcapDecoder(window, counters, edges);
      }
      if (PcapngDecoder.recognises(magic)) {
        return new PcapngDecoder(window, counters, edges, live);
      }
    } else if (window.buffered() == 0) {
      return null;
    }
    throw new MalformedInputException(0, "not an IPFIX, pcap or pcapng trace");
  }
}
