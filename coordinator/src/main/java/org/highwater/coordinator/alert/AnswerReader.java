package org.highwater.coordinator.alert;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.highwater.coordinator.route.RouteEvidence;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.QueryState;
import org.highwater.state.model.StoredQuery;
import org.highwater.state.model.StreamEntry;
import org.highwater.state.model.SwitchRoster;
import org.jspecify.annotations.Nullable;

/**
 * The stream of answers as it stood at one moment, for all rules to share. It indexes the stream by
 * query, a block at a time, and parses an answer once. So a rule's work depends neither on how many
 * other queries there are, nor on how many rules follow its own.
 */
final class AnswerReader implements RouteEvidence.Published {
  /** Positions in a block. Reading one from disk takes a few milliseconds. */
  static final int BLOCK_POSITIONS = 2_048;

  /** The most that a rule reads at a time: five epochs of the largest plan. */
  static final int BLOCKS_PER_READ = 128;

  /** Of JSON. Parsed answers take about three times as much. */
  private static final long MAX_PARSED_BYTES = Runtime.getRuntime().maxMemory() / 128;

  /** One query's entries up to and including a position. */
  record Entries(List<StreamEntry> entries, long throughPosition) {}

  record Parsed(Answer answer, int jsonBytes) {}

  private record Block(Map<Long, List<StreamEntry>> byQuery, long throughPosition) {}

  private record Name(long query, long epoch, long revision) {}

  private final AnswerState answers;
  private final QueryState saved;
  private final Notices notices;
  private final Set<Long> queries;
  private final long settledBelowEpoch;
  private final long lastPosition;
  private final LinkedHashMap<Long, Block> blocks = new LinkedHashMap<>();
  private final LinkedHashMap<Name, Parsed> parsed = new LinkedHashMap<>();
  private long parsedBytes;
  private @Nullable Map<String, List<StoredQuery>> byOwner;

  /**
   * @param queries those that have rules
   */
  AnswerReader(AnswerState answers, QueryState saved, Notices notices, Set<Long> queries) {
    this.saved = saved;
    this.notices = notices;
    this.answers = answers;
    this.queries = queries;
    // This is read first, so that no revision of a settled epoch lies beyond the last position.
    settledBelowEpoch = answers.settledBelowEpoch();
    lastPosition = answers.lastPosition();
  }

  /** Whether a new reader would see the same. */
  boolean isCurrent(AnswerState now, Set<Long> wanted) {
    return answers.equals(now)
        && lastPosition == now.lastPosition()
        && settledBelowEpoch == now.settledBelowEpoch()
        && queries.equals(wanted);
  }

  long lastPosition() {
    return lastPosition;
  }

  List<Notices.Notice> noticesOf(long query) {
    return notices.of(query);
  }

  SwitchRoster roster() {
    return answers.roster;
  }

  /** An alert does not wait for a switch that has been silent for long. */
  boolean mayBeRevised(long epoch) {
    return epoch >= settledBelowEpoch;
  }

  /** Reads to the end of a block. It ends where it began while a snapshot replaces the store. */
  Entries after(long position, long query) {
    long start = position - position % BLOCK_POSITIONS;
    Block block = blocks.computeIfAbsent(start, this::index);
    if (blocks.size() > 2 * BLOCKS_PER_READ) {
      blocks.pollFirstEntry();
    }
    if (block == null) {
      return new Entries(List.of(), position);
    }
    return new Entries(
        block.byQuery().getOrDefault(query, List.of()).stream()
            .filter(entry -> entry.position() > position)
            .toList(),
        block.throughPosition());
  }

  /** A block reaches across a gap in the positions, and then overlaps a later one. */
  private @Nullable Block index(long start) {
    List<StreamEntry> entries = answers.entriesAfter(start, BLOCK_POSITIONS).orElse(null);
    if (entries == null) {
      return null;
    }
    long through =
        entries.size() < BLOCK_POSITIONS
            ? lastPosition
            : Math.min(lastPosition, entries.getLast().position());
    return new Block(
        entries.stream()
            .filter(entry -> entry.position() <= through && queries.contains(entry.query()))
            .collect(Collectors.groupingBy(StreamEntry::query)),
        through);
  }

  @Override
  public List<StoredQuery> queriesOf(String owner) {
    if (byOwner == null) {
      byOwner = saved.all().stream().collect(Collectors.groupingBy(StoredQuery::owner));
    }
    return byOwner.getOrDefault(owner, List.of());
  }

  @Override
  public int latestRevision(long query, long epoch) {
    int revision = -1;
    while (answers.readSplit(query, epoch, revision + 1) != null) {
      revision++;
    }
    return revision;
  }

  @Override
  public @Nullable Answer answer(long query, long epoch, long revision) {
    Parsed found = read(query, epoch, revision);
    return found == null ? null : found.answer();
  }

  /** Null if it is past retention. */
  @Nullable Parsed read(long query, long epoch, long revision) {
    Name name = new Name(query, epoch, revision);
    Parsed known = parsed.get(name);
    if (known != null) {
      return known;
    }
    byte[] json = answers.read(query, epoch, revision);
    if (json == null) {
      return null;
    }
    while (parsedBytes > MAX_PARSED_BYTES) {
      parsedBytes -= parsed.pollFirstEntry().getValue().jsonBytes();
    }
    Parsed fresh = new Parsed(AnswerJson.parse(json), json.length);
    parsed.put(name, fresh);
    parsedBytes += json.length;
    return fresh;
  }
}
