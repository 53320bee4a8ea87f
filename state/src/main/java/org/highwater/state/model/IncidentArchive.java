package org.highwater.state.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.Incident;
import org.highwater.state.message.RecordIncidents;
import org.highwater.state.message.SavedIncidents;

/**
 * The part of the replicated state that keeps incidents. When they outgrow their room, the query
 * whose incidents take the most loses its oldest, so a noisy rule cannot erase the record of
 * another's attacks. The log's thread changes it, and any thread may read.
 */
public final class IncidentArchive {
  /** Owns the follow-up queries. No token can have this name. */
  public static final String FOLLOW_UP_OWNER = "(incidents)";

  public static final Duration KEPT = Duration.ofDays(90);

  /** Three quarters of a backup. */
  public static final int MAX_BYTES = 12 << 20;

  /**
   * An encoded incident, with what a listing selects by.
   *
   * @param closedEpoch 0 while it is open
   * @param hasRoutes whether any has yet to end
   */
  public record Entry(
      long number,
      long query,
      long firstEpoch,
      long lastEpoch,
      long closedEpoch,
      long mergedInto,
      boolean hasRoutes,
      ByteString encoded) {
    private static Entry of(Incident incident, ByteString encoded) {
      return new Entry(
          incident.getNumber(),
          incident.getQuery(),
          incident.getFirstEpoch(),
          incident.getLastEpoch(),
          incident.getClosedEpoch(),
          incident.getMergedInto(),
          incident.getRoutesList().stream().anyMatch(route -> route.getUntilMs() == 0),
          encoded);
    }

    public boolean isOpen() {
      return closedEpoch == 0;
    }

    public Incident incident() {
      return parse(encoded);
    }

    private long bytes() {
      return CodedOutputStream.computeBytesSize(SavedIncidents.INCIDENTS_FIELD_NUMBER, encoded);
    }
  }

  private final NavigableMap<Long, Entry> entries = new ConcurrentSkipListMap<>();
  private final Map<Long, Long> bytesByQuery = new HashMap<>();
  private long bytes;
  private volatile long lastNumber;
  private volatile long version;

  public IncidentArchive(SavedIncidents saved) {
    version = saved.getVersion();
    lastNumber = saved.getLastNumber();
    saved.getIncidentsList().forEach(encoded -> put(Entry.of(parse(encoded), encoded)));
  }

  public static String idOf(long number) {
    return "i-" + number;
  }

  public long lastNumber() {
    return lastNumber;
  }

  /** Changes with everything but expiry. */
  public long version() {
    return version;
  }

  /** Without those that were merged into others. */
  public Stream<Entry> newestFirst() {
    return entries.descendingMap().values().stream().filter(entry -> entry.mergedInto() == 0);
  }

  /** The incident with this number, or the one that it was merged into. */
  public Optional<Incident> find(long number) {
    return Optional.ofNullable(entries.get(number))
        .flatMap(
            entry ->
                entry.mergedInto() == 0 ? Optional.of(entry.incident()) : find(entry.mergedInto()));
  }

  /** Returns false for a command that has not seen every earlier one, such as a former leader's. */
  public boolean record(RecordIncidents command) {
    if (command.getVersion() != version) {
      return false;
    }
    for (Incident incident : command.getIncidentsList()) {
      put(Entry.of(incident, incident.toByteString()));
    }
    version = command.getVersion() + 1;
    return true;
  }

  public void expire(long nowMs) {
    long oldestEpoch = Epochs.at(nowMs - KEPT.toMillis());
    for (Entry entry : entries.values()) {
      if (entry.firstEpoch() >= oldestEpoch) {
        return;
      }
      if (!entry.isOpen() && entry.closedEpoch() < oldestEpoch) {
        remove(entry);
      }
    }
  }

  public void restore(IncidentArchive backup) {
    lastNumber = Math.max(lastNumber(), backup.lastNumber);
    backup.entries.values().forEach(this::put);
    version = version() + 1;
  }

  public void skipNumbers(LongUnaryOperator skip) {
    lastNumber = skip.applyAsLong(lastNumber());
    version = version() + 1;
  }

  /** The newest, as far as they fit. */
  public SavedIncidents save(long roomBytes) {
    List<ByteString> fitting = new ArrayList<>();
    for (Entry entry : entries.descendingMap().values()) {
      roomBytes -= entry.bytes();
      if (roomBytes < 0) {
        break;
      }
      fitting.add(entry.encoded());
    }
    return SavedIncidents.newBuilder()
        .setLastNumber(lastNumber)
        .setVersion(version)
        .addAllIncidents(fitting.reversed())
        .build();
  }

  private void put(Entry entry) {
    Entry replaced = entries.put(entry.number(), entry);
    count(entry, 1);
    if (replaced != null) {
      count(replaced, -1);
    }
    lastNumber = Math.max(lastNumber(), entry.number());
    while (bytes > MAX_BYTES) {
      Long most = Collections.max(bytesByQuery.values());
      remove(
          entries.values().stream()
              .filter(each -> most.equals(bytesByQuery.get(each.query())))
              .findFirst()
              .orElseThrow());
    }
  }

  private void remove(Entry entry) {
    entries.remove(entry.number());
    count(entry, -1);
  }

  private void count(Entry entry, int sign) {
    bytes += sign * entry.bytes();
    bytesByQuery.merge(entry.query(), sign * entry.bytes(), Long::sum);
    bytesByQuery.remove(entry.query(), 0L);
  }

  private static Incident parse(ByteString encoded) {
    try {
      return Incident.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("not an incident", e);
    }
  }
}
