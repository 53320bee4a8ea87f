package org.highwater.traffic.live;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.UnknownFields;
import org.highwater.traffic.packet.IpParser;

/** Remembers the {@link UnknownFields} of a live input's recent epochs. Its owner guards it. */
public final class UnknownFieldTracker {
  /** Ten minutes, as for a sampling rate. */
  private static final int REMEMBERED_EPOCHS = 120;

  /** Far more than a switch may trail by. */
  private static final int MAX_EPOCHS = 1_024;

  private static final class Entry {
    int unknown;
    int lacking;
    InputLoss partlyRead = InputLoss.NONE;
  }

  private final Long2ObjectOpenHashMap<Entry> entries = new Long2ObjectOpenHashMap<>();

  /** Any field may have been unknown in this epoch and before it. */
  private long forgottenEpoch = Long.MIN_VALUE;

  /** Notes packets that count without these fields, scaled by any sampling rate. */
  public void partlyRead(long epoch, int fields, long packets, long bytes) {
    Entry entry = entry(epoch);
    entry.partlyRead = entry.partlyRead.plus(InputLoss.partlyRead(fields, packets, bytes));
  }

  /** The most traffic that the epoch's partly read records can stand for. */
  public InputLoss partlyReadIn(long epoch, InputSampling sampling) {
    Entry entry = entries.get(epoch);
    InputLoss read = entry == null ? InputLoss.NONE : entry.partlyRead;
    if (read.isNone() || !sampling.isSampled()) {
      return read;
    }
    InputLoss.Amount most = sampling.mostBehind(read.partlyRead());
    return InputLoss.partlyRead(read.unreadFields(), most.packets(), most.bytes());
  }

  /**
   * Notes a flow record, or one epoch's part of it.
   *
   * @param absent the fields that its template lacks
   * @param aggregated whether its flags are the OR over several packets
   */
  public void flow(long epoch, long header, int absent, boolean aggregated) {
    int unknown = absent & UnknownFields.presentIn(header);
    if (unknown != UnknownFields.NONE || aggregated) {
      Entry entry = entry(epoch);
      // An exporter that joins packets of any protocol will do so with those of TCP.
      entry.lacking |= unknown | (aggregated ? UnknownFields.TCP_FLAGS : UnknownFields.NONE);
      // Some exporters leave the flags at 0.
      boolean mixed = aggregated && Header.proto(header) == Header.TCP;
      entry.unknown |= unknown | (mixed ? UnknownFields.TCP_FLAGS : UnknownFields.NONE);
    }
  }

  /**
   * The fields that a flow record lacks if its exporter stopped short of the transport header. Any
   * sender can cause that, so they cost the switch no query.
   */
  public static int unreadByExporter(long header, boolean mayBeFragment) {
    int proto = Header.proto(header);
    boolean noPorts = Header.srcPort(header) == 0 && Header.dstPort(header) == 0;
    if (Header.isV6(header) && IpParser.isExtension(proto)) {
      return UnknownFields.ALL;
    }
    // Many routers do not read the ports of SCTP.
    boolean isFragment = mayBeFragment && proto != Header.SCTP;
    if (noPorts && Header.hasPorts(proto) && !isFragment) {
      return UnknownFields.presentIn(header) & ~UnknownFields.PROTO;
    }
    return UnknownFields.NONE;
  }

  public int unknownIn(long epoch) {
    Entry entry = entries.get(epoch);
    if (epoch <= forgottenEpoch) {
      return UnknownFields.ALL;
    }
    return entry == null ? UnknownFields.NONE : entry.unknown;
  }

  /** The fields that flow records have not shown, from ten minutes before this epoch on. */
  public int lackingAt(long epoch) {
    return entries.long2ObjectEntrySet().stream()
        .filter(each -> each.getLongKey() >= epoch - REMEMBERED_EPOCHS)
        .mapToInt(each -> each.getValue().lacking)
        .reduce(UnknownFields.NONE, (one, other) -> one | other);
  }

  /** For a clock that was set back. */
  public void clear() {
    entries.clear();
    forgottenEpoch = Long.MIN_VALUE;
  }

  private Entry entry(long epoch) {
    if (entries.size() > MAX_EPOCHS) {
      long oldest = Collections.min(entries.keySet());
      entries.remove(oldest);
      forgottenEpoch = Math.max(forgottenEpoch, oldest);
    }
    return entries.computeIfAbsent(epoch, (long unused) -> new Entry());
  }
}
