package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;
import org.highwater.consensus.recovery.Anchor;
import org.highwater.consensus.recovery.Lineage;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.Reliance;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.storage.Snapshots.Snapshot;
import org.highwater.core.catalog.DiskRoom;
import org.highwater.core.time.Clock;
import org.highwater.wire.disk.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log's files, as seen while Ratis is not running. This class owns the layout:
 *
 * <pre>
 * log/history                          the format of these files, and the number of their history
 * log/lineage                          that history's cluster and sources
 * log/reliance                         whose word this log rests on, if that may be too few
 * log/anchor                           the latest {@link Anchor} that this node has applied
 * log/former-voters                    the names of those that are voters no longer
 * log/trail                            the {@link Trail} of what it has applied
 * log/GROUP/current/raft-meta          term and vote
 * log/GROUP/current/raft-meta.conf     members
 * log/GROUP/current/log_*              entries
 * log/GROUP/kept/log_*                 second names of those files, while Ratis first reads them
 * log/GROUP/sm/TERM_INDEX/             snapshots; every history begins with one
 * set-aside/MILLISECOND/               an earlier log/ that was damaged or superseded
 * revoked                              see {@link RevokedSerials}
 * revoked-tokens                       see {@link RevokedTokens}
 * </pre>
 */
public final class LogDisk {
  public static final int MAX_ENTRY_BYTES = 16 << 20;

  /** The same for every cluster, since history numbers tell histories apart. */
  public static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.fromString("68696768-7761-7465-7200-000000000001"));

  private static final Logger LOG = LoggerFactory.getLogger(LogDisk.class);

  /**
   * Rises whenever this release would apply an earlier one's entries differently, or cannot read
   * its snapshots. Format 1 had a file named {@code era} in place of {@code history}.
   */
  private static final int FORMAT = 2;

  private static final Pattern HISTORY_LINE = Pattern.compile("format (\\d+) history (\\d+)");
  private static final Pattern LINEAGE_LINE =
      Pattern.compile("cluster (\\d+) sources([ \\p{XDigit}]*)");
  private static final Pattern RELIANCE_LINE =
      Pattern.compile("(?:unheard|(?:source|sender) (\\p{XDigit}+)) (.+)");
  private static final String RELIANCE = "reliance";
  private static final String ANCHOR = "anchor";
  private static final String FORMER_VOTERS = "former-voters";
  private static final String TRAIL = "trail";
  private static final Pattern ANY_LINE = Pattern.compile(".+");
  private static final int MAX_SET_ASIDE = 3;
  private static final String SET_ASIDE = "set-aside";
  private static final String DRAFT = "log.draft";

  /** With this much free, or a tenth of the disk, files may be kept for others. Chosen by hand. */
  private static final long AMPLE_BYTES = 1L << 30;

  /** Not a legal name, so no candidate can claim this vote. */
  private static final String NOBODY = "(forgotten)";

  private final Clock clock;
  private final Path dataDir;
  private final Path root;
  private final Path group;
  private final Path current;
  private final Path kept;
  private final CatchUpHolds holds;
  private final Snapshots snapshots;
  private boolean endsInBadEntry;

  public LogDisk(Path dataDir, Clock clock) {
    this(dataDir.toAbsolutePath().normalize(), "log", clock);
  }

  private LogDisk(Path dataDir, String name, Clock clock) {
    this.clock = clock;
    this.dataDir = dataDir;
    this.root = dataDir.resolve(name);
    this.group = root.resolve(GROUP.getUuid().toString());
    this.current = group.resolve("current");
    this.kept = group.resolve("kept");
    this.holds = new CatchUpHolds(clock, this::isShortOfRoom);
    this.snapshots = new Snapshots(group.resolve("sm"), holds::indexes);
  }

  public Path root() {
    return root;
  }

  public Snapshots snapshots() {
    return snapshots;
  }

  public CatchUpHolds holds() {
    return holds;
  }

  public DiskRoom room() {
    return DiskRoom.of(dataDir.toFile().getUsableSpace(), dataDir.toFile().getTotalSpace());
  }

  private boolean isShortOfRoom() {
    File disk = dataDir.toFile();
    return disk.getUsableSpace() < Math.min(disk.getTotalSpace() / 10, AMPLE_BYTES);
  }

  /** The size of the log and of all that is set aside. A file with several names counts once. */
  public long usedBytes() throws IOException {
    return DurableFiles.bytesIn(List.of(root, dataDir.resolve(SET_ASIDE)));
  }

  public long freeBytes() throws IOException {
    return Files.createDirectories(dataDir).toFile().getUsableSpace();
  }

  /**
   * Reads and checks every file, and drops a log that its snapshot supersedes. Damaged files stay
   * where they are until there are better.
   *
   * @throws UncheckedIOException if the process can open no file, which says nothing of the disk
   */
  public DiskContents inspect() {
    try {
      settleDraft();
      return Files.exists(root) ? read() : DiskContents.EMPTY;
    } catch (IOException | RuntimeException e) {
      if (String.valueOf(e.getMessage()).contains("Too many open files")) {
        throw new UncheckedIOException(new IOException(e));
      }
      LOG.error("The log in {} is damaged, and counts as lost: {}", root, e.toString());
      return DiskContents.EMPTY;
    }
  }

  /**
   * After a crash in {@link #beginHistory}. A draft is whole once it has its snapshot, and must
   * then take the place of a log that was set aside for it, which may be the only one left.
   */
  private void settleDraft() throws IOException {
    LogDisk draft = new LogDisk(dataDir, DRAFT, clock);
    if (!Files.exists(root) && draft.snapshots.latest().isPresent()) {
      DurableFiles.move(draft.root, root);
    } else {
      DurableFiles.delete(draft.root);
    }
  }

  /**
   * Whether the last inspection found a bad entry in the open segment, which a start may cut off.
   */
  public boolean endsInBadEntry() {
    return endsInBadEntry;
  }

  /**
   * Has Ratis read the log, which it does not do safely: it takes a file whose size it cannot read
   * to be empty, and deletes it. So each file has a second name until Ratis is seen to hold its
   * entries. If this throws, or the process ends, the next inspection puts the files back.
   *
   * @param reader opens the log, and writes no entry
   */
  public void open(Supplier<RaftLog> reader) throws IOException {
    List<Long> lastIndexes = Segments.keep(current, kept, endsInBadEntry);
    RaftLog log = reader.get();
    for (long index : lastIndexes) {
      if (log.getTermIndex(index) == null) {
        throw new IOException("the segment that ends with entry " + index + " could not be read");
      }
    }
    Segments.putBack(current, kept);
  }

  private DiskContents read() throws IOException {
    Segments.putBack(current, kept);
    if (snapshots.latest().isEmpty()) {
      if (DurableFiles.children(current).stream()
          .anyMatch(file -> file.getFileName().toString().startsWith("log_"))) {
        throw new IOException("it has entries but no snapshot");
      }
      return DiskContents.EMPTY;
    }
    Snapshots.Snapshot snapshot = snapshots.latest().orElseThrow();
    snapshots.verify(snapshot);
    reliance();
    Properties meta = new Properties();
    try (Reader in = Files.newBufferedReader(current.resolve("raft-meta"))) {
      meta.load(in);
    }
    AtomicReference<LogPosition> last = new AtomicReference<>(snapshot.position());
    AtomicReference<LogEntryProto> members =
        new AtomicReference<>(
            LogEntryProto.parseFrom(Files.readAllBytes(current.resolve("raft-meta.conf"))));
    if (!meta.containsKey("votedFor")
        || requireNonNull(members.get()).getConfigurationEntry().getPeersCount() < 1) {
      throw new IOException("its vote or its members are missing");
    }
    Segments.End end =
        Segments.read(
            current,
            snapshot.position(),
            entry -> {
              last.set(new LogPosition(entry.getTerm(), entry.getIndex()));
              if (entry.hasConfigurationEntry()
                  && entry.getIndex() > requireNonNull(members.get()).getIndex()) {
                members.set(entry);
              }
            });
    endsInBadEntry = end == Segments.End.BAD_ENTRY;
    if (end == Segments.End.SUPERSEDED) {
      // Ratis would append to the open segment, across the gap. A kill may have left the snapshot
      // in place but not yet durable.
      LOG.warn("The log ends before its snapshot, so its entries are dropped");
      snapshots.sync();
      Segments.deleteAll(current);
    }
    return new DiskContents(
        lineage(readHistoryNumber(), requireNonNull(last.get())).history(),
        Math.max(Long.parseLong(meta.getProperty("term")), requireNonNull(last.get()).term()),
        last.get(),
        RaftMembers.of(LogProtoUtils.toRaftConfiguration(members.get())));
  }

  /**
   * Throws if another release wrote this log in another format. Such a log is not damaged, so it
   * must not be set aside. Nor can it be replayed: its commands could now have other outcomes than
   * those that clients were told.
   */
  public void requireReadableFormat() throws IOException {
    String expected = Integer.toString(FORMAT);
    String format =
        Files.exists(root.resolve("era"))
            ? "1"
            : historyLine().map(line -> line.group(1)).orElse(expected);
    if (!format.equals(expected)) {
      throw new IOException(
          ("%s holds a log of format %s, and this release reads only format %s. The log was not changed."
                  + " Run \"highwater backup save\" with the release that wrote it, and restore that into a new cluster: see \"Upgrade to another format\" in the runbook")
              .formatted(root, format, expected));
    }
  }

  private long readHistoryNumber() throws IOException {
    return Long.parseLong(
        historyLine()
            .orElseThrow(() -> new IOException("its history number is unreadable"))
            .group(2));
  }

  /** Of the history on this disk, whose log ends at that position. */
  public Lineage lineage(long history, LogPosition last) throws IOException {
    if (history == 0 || !Files.exists(root.resolve("lineage"))) {
      return Lineage.inferred(history, last);
    }
    Matcher line =
        line("lineage", LINEAGE_LINE)
            .orElseThrow(() -> new IOException("its lineage is unreadable"));
    return new Lineage(
        history,
        Long.parseLong(line.group(1)),
        Arrays.stream(line.group(2).split(" "))
            .filter(serial -> !serial.isEmpty())
            .map(serial -> new BigInteger(serial, 16))
            .collect(Collectors.toSet()));
  }

  /** Of the log on this disk. */
  public Reliance reliance() throws IOException {
    Map<BigInteger, String> sources = new HashMap<>();
    Set<String> unheard = new HashSet<>();
    Set<BigInteger> senders = new HashSet<>();
    if (Files.notExists(root.resolve(RELIANCE))) {
      return Reliance.NONE;
    }
    for (String text : Files.readAllLines(root.resolve(RELIANCE))) {
      Matcher line = RELIANCE_LINE.matcher(text);
      if (!line.matches()) {
        throw new IOException("it does not say whose word it rests on");
      } else if (line.group(1) == null) {
        unheard.add(line.group(2));
      } else {
        BigInteger serial = new BigInteger(line.group(1), 16);
        sources.put(serial, line.group(2));
        if (text.startsWith("sender")) {
          senders.add(serial);
        }
      }
    }
    return new Reliance(sources, unheard, senders);
  }

  public void save(Reliance reliance) throws IOException {
    StringBuilder lines = new StringBuilder();
    reliance
        .sources()
        .forEach(
            (serial, name) -> {
              String role = reliance.senders().contains(serial) ? "sender" : "source";
              lines.append("%s %x %s\n".formatted(role, serial, name));
            });
    reliance.unheard().forEach(name -> lines.append("unheard " + name + "\n"));
    if (lines.isEmpty()) {
      DurableFiles.delete(root.resolve(RELIANCE));
    } else {
      DurableFiles.write(root.resolve(RELIANCE), lines.toString().getBytes(UTF_8));
    }
  }

  /** Empty if its file is damaged, too. Applying the log writes it again. */
  public Optional<Anchor> anchor() {
    return line(ANCHOR, ANY_LINE).map(Matcher::group).flatMap(Anchor::parse);
  }

  public void save(Anchor anchor) throws IOException {
    DurableFiles.write(root.resolve(ANCHOR), (anchor.text() + "\n").repeat(2).getBytes(UTF_8));
  }

  /** Empty if they have not been recorded, or cannot be read. */
  public Optional<Set<String>> formerVoters() {
    try {
      return Optional.of(Set.copyOf(Files.readAllLines(root.resolve(FORMER_VOTERS))));
    } catch (IOException absentOrDamaged) {
      return Optional.empty();
    }
  }

  public void saveFormerVoters(Set<String> names) throws IOException {
    String lines = names.stream().sorted().map(name -> name + "\n").collect(Collectors.joining());
    DurableFiles.write(root.resolve(FORMER_VOTERS), lines.getBytes(UTF_8));
  }

  /**
   * What was applied from this log, which ends at that position. Ratis forgets that at a restart.
   * It is dropped if the log has since lost any of those entries, and may be given others.
   */
  public Trail trail(LogPosition last) throws IOException {
    Trail trail;
    try {
      trail = Trail.decode(Files.readAllBytes(root.resolve(TRAIL)));
    } catch (IOException absentOrDamaged) {
      return new Trail();
    }
    if (trail.through() <= last.index()
        && trail.claim().filter(claim -> claim.last().term() > last.term()).isEmpty()) {
      return trail;
    }
    if (!last.equals(LogPosition.NONE)) {
      DurableFiles.delete(root.resolve(TRAIL));
    }
    return new Trail();
  }

  /** In place and with no sync, so that no command waits. It has a checksum. */
  public void save(Trail trail) throws IOException {
    Files.write(
        root.resolve(TRAIL), trail.encode(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private Optional<Matcher> historyLine() {
    return line("history", HISTORY_LINE);
  }

  /** The line is written twice, so that a flipped bit cannot pass for another history or format. */
  private Optional<Matcher> line(String file, Pattern pattern) {
    try {
      List<String> copies = Files.readAllLines(root.resolve(file));
      return copies.size() == 2 && copies.get(0).equals(copies.get(1))
          ? Optional.of(pattern.matcher(copies.get(0))).filter(Matcher::matches)
          : Optional.empty();
    } catch (IOException absentOrDamaged) {
      return Optional.empty();
    }
  }

  /** Gives every entry after the latest snapshot, committed or not. */
  public void replay(Consumer<LogEntryProto> reader) throws IOException {
    Segments.read(current, snapshots.latest().orElseThrow().position(), reader);
  }

  /** Starts over with no entries, ready to be sent a history. */
  public void reset(Lineage lineage) throws IOException {
    setAside();
    Files.createDirectories(current);
    Files.createDirectories(group.resolve("sm"));
    String sources =
        lineage.sources().stream().map(one -> " " + one.toString(16)).collect(Collectors.joining());
    String origin = "cluster " + lineage.cluster() + " sources" + sources + "\n";
    DurableFiles.write(root.resolve("lineage"), origin.repeat(2).getBytes(UTF_8));
    String line = "format " + FORMAT + " history " + lineage.history() + "\n";
    DurableFiles.write(root.resolve("history"), line.repeat(2).getBytes(UTF_8));
    DurableFiles.syncTree(root);
    DurableFiles.sync(dataDir);
  }

  /** Moves to a term in which this node may have voted, and so never will again. */
  public void enterTerm(long term) throws IOException {
    String meta = "term=" + term + "\nvotedFor=" + NOBODY + "\n";
    DurableFiles.write(current.resolve("raft-meta"), meta.getBytes(UTF_8));
  }

  /** Begins a new history from a state, and only then sets the old one aside. */
  public void beginHistory(
      Lineage lineage, LogPosition start, RaftMembers members, Snapshots.Saver state)
      throws IOException {
    LogDisk draft = new LogDisk(dataDir, DRAFT, clock);
    DurableFiles.delete(draft.root);
    draft.reset(lineage);
    draft.enterTerm(start.term());
    LogEntryProto configuration =
        LogEntryProto.newBuilder()
            .setTerm(start.term())
            .setIndex(start.index())
            .setConfigurationEntry(
                RaftConfigurationProto.newBuilder()
                    .addAllPeers(ProtoUtils.toRaftPeerProtos(members.votingPeers()))
                    .addAllListeners(ProtoUtils.toRaftPeerProtos(members.listeningPeers())))
            .build();
    DurableFiles.write(draft.current.resolve("raft-meta.conf"), configuration.toByteArray());
    draft.snapshots.take(start, state);
    setAside();
    DurableFiles.move(draft.root, root);
  }

  /** Ratis never removes what an interrupted transfer leaves behind. */
  public void dropUnfinishedTransfers() throws IOException {
    DurableFiles.delete(group.resolve("tmp"));
    for (Path child : DurableFiles.children(group)) {
      // It gives the old snapshots this name before it deletes them.
      if (child.getFileName().toString().startsWith("sm.tmp")) {
        DurableFiles.delete(child);
      }
    }
  }

  /** Checks and syncs the snapshot that Ratis has received, before it replaces the old ones. */
  public List<Snapshot> checkReceivedSnapshot() throws IOException {
    List<Snapshot> received = new ArrayList<>();
    for (Path transfer : DurableFiles.children(group.resolve("tmp"))) {
      received.addAll(snapshots.checkReceived(transfer));
    }
    return received;
  }

  /** Deletes the oldest log that was set aside, and returns whether there was one. */
  public boolean dropOldestSetAside() throws IOException {
    List<Path> earlier = DurableFiles.children(dataDir.resolve(SET_ASIDE));
    if (!earlier.isEmpty()) {
      LOG.warn("Deleting {}, to make room for a snapshot", earlier.get(0));
      DurableFiles.delete(earlier.get(0));
    }
    return !earlier.isEmpty();
  }

  /**
   * Deletes the snapshots, the entries and the members, and keeps the term and the vote. From the
   * first step on, the disk counts as lost at a start.
   */
  public void dropState() throws IOException {
    DurableFiles.delete(current.resolve("raft-meta.conf"));
    Segments.deleteAll(current);
    for (Path snapshot : DurableFiles.children(group.resolve("sm"))) {
      DurableFiles.delete(snapshot);
    }
  }

  private void setAside() throws IOException {
    dropUnfinishedTransfers();
    boolean holdsData =
        snapshots.latest().isPresent()
            || DurableFiles.children(current).stream()
                .anyMatch(file -> file.getFileName().toString().startsWith("log_"));
    if (!holdsData) {
      DurableFiles.delete(root);
      return;
    }
    Path aside = Files.createDirectories(dataDir.resolve(SET_ASIDE));
    List<Path> earlier = DurableFiles.children(aside);
    for (Path old : earlier.subList(0, Math.max(0, earlier.size() - MAX_SET_ASIDE + 1))) {
      DurableFiles.delete(old);
    }
    Path target = aside.resolve(Long.toString(clock.unixMs()));
    DurableFiles.move(root, target);
    DurableFiles.sync(dataDir);
    LOG.warn("Set the old log aside in {}", target);
  }
}
