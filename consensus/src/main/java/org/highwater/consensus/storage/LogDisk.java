package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;
import org.highwater.consensus.recovery.DiskContents;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.NodeStatus;
import org.highwater.consensus.recovery.RaftMembers;
import org.highwater.consensus.recovery.ReceiptKey;
import org.highwater.consensus.recovery.Recovery;
import org.highwater.consensus.recovery.Trail;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.SeatTable;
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
 * log/history                          the {@link LogFormat} of these files, and their cluster's id
 * log/seats                            this node's {@link SeatTable}
 * log/trail                            the {@link Trail} of what it has applied
 * log/GROUP/current/raft-meta          term and vote
 * log/GROUP/current/raft-meta.conf     members
 * log/GROUP/current/log_*              entries
 * log/GROUP/kept/log_*                 second names of those files, while Ratis first reads them
 * log/GROUP/sm/TERM_INDEX/             snapshots; every log begins with one
 * set-aside/MILLISECOND/               an earlier log/ that was damaged, or another cluster's
 * revoked                              see {@link StoredRevocations}
 * lock                                 held by the process that uses these files
 * </pre>
 */
public final class LogDisk implements Recovery.Disk {
  public static final int MAX_ENTRY_BYTES = 16 << 20;

  /** The same for every cluster, since each message names its cluster itself. */
  public static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.fromString("68696768-7761-7465-7200-000000000001"));

  private static final Logger LOG = LoggerFactory.getLogger(LogDisk.class);

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String SEATS = "seats";
  private static final String TRAIL = "trail";
  private static final int MAX_SET_ASIDE = 3;
  private static final String SET_ASIDE = "set-aside";
  private static final String DRAFT = "log.draft";

  /** With this much free, or a tenth of the disk, files may be kept for others. Chosen by hand. */
  private static final long AMPLE_BYTES = 1L << 30;

  /** One write that stalled must not slow elections for longer. Chosen by hand. */
  private static final int MAX_ALLOWANCE_MS = 4_000;

  /** Not a legal name, so no candidate can claim this vote. */
  private static final String NOBODY = "(forgotten)";

  private final Clock clock;
  private final Path dataDir;
  private final Path root;
  private final Path group;
  private final Path current;
  private final Path kept;
  private final LogFormat format;
  private final CatchUpHolds holds;
  private final Snapshots snapshots;
  private final Snapshots.FileCheck stateFiles;
  private boolean endsInTornWrite;
  private volatile long termWriteMs;
  private volatile int nonce;
  private volatile Optional<ReceiptKey> receiptKey = Optional.empty();

  /** For a state whose files have no checksums of their own. */
  public LogDisk(Path dataDir, Clock clock) {
    this(dataDir, clock, Snapshots.FileCheck.NONE);
  }

  public LogDisk(Path dataDir, Clock clock, Snapshots.FileCheck stateFiles) {
    this(dataDir.toAbsolutePath().normalize(), "log", clock, stateFiles);
  }

  private LogDisk(Path dataDir, String name, Clock clock, Snapshots.FileCheck stateFiles) {
    this.stateFiles = stateFiles;
    this.clock = clock;
    this.dataDir = dataDir;
    this.root = dataDir.resolve(name);
    this.group = root.resolve(GROUP.getUuid().toString());
    this.current = group.resolve("current");
    this.kept = group.resolve("kept");
    this.format = new LogFormat(dataDir, root);
    this.holds = new CatchUpHolds(clock, this::roomForHolds);
    this.snapshots = new Snapshots(group.resolve("sm"), holds::indexes, stateFiles);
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

  /** Full disks stay near the edge of their reserve, so a hold may use half of that. */
  private CatchUpHolds.Room roomForHolds() {
    File disk = dataDir.toFile();
    long freeBytes = disk.getUsableSpace();
    long totalBytes = disk.getTotalSpace();
    if (freeBytes >= Math.min(totalBytes / 10, AMPLE_BYTES)) {
      return CatchUpHolds.Room.AMPLE;
    }
    return DiskRoom.of(2 * freeBytes, totalBytes) == DiskRoom.NO_ANSWERS
        ? CatchUpHolds.Room.NONE
        : CatchUpHolds.Room.SHORT;
  }

  /** The size of the log and of all that is set aside. A file with several names counts once. */
  public long usedBytes() throws IOException {
    return DurableFiles.bytesIn(List.of(root, dataDir.resolve(SET_ASIDE)));
  }

  public long freeBytes() throws IOException {
    // It is asked 40 times a second, and making a directory that exists costs two exceptions.
    Path existing = Files.isDirectory(dataDir) ? dataDir : Files.createDirectories(dataDir);
    return existing.toFile().getUsableSpace();
  }

  /**
   * Reads and checks every file, and drops the entries that the snapshot supersedes. Damaged files
   * stay where they are until there are better.
   *
   * @throws UncheckedIOException if the process can open no file, which says nothing of the disk
   */
  @Override
  public DiskContents inspect() {
    return inspect(false);
  }

  private DiskContents inspect(boolean acceptsLoss) {
    DiskContents found = inspectEntries(acceptsLoss);
    try {
      if (found.holdsLog()) {
        ClusterIdentity cluster = seatTable().cluster();
        format.requireCurrent(cluster);
        if (!acceptsLoss) {
          requireSeated(found.members(), cluster);
        }
      }
      return found;
    } catch (IOException | RuntimeException e) {
      return lost(e);
    }
  }

  /**
   * As {@link #inspect}, for a forced start, which names its own members. The log ends where its
   * open segment is damaged.
   */
  public DiskContents salvage() {
    return inspect(true);
  }

  @Override
  public Optional<NodeStatus.Salvage> salvageable() {
    LogPosition last = salvage().last();
    // Without a trail, any of its entries may be committed.
    LogPosition saved = readTrail().claim().map(claim -> claim.last().position()).orElse(last);
    try {
      return saved.equals(LogPosition.NONE)
          ? Optional.empty()
          : Optional.of(new NodeStatus.Salvage(seatTable().cluster(), last, saved));
    } catch (IOException ofNoKnownCluster) {
      return Optional.empty();
    }
  }

  /** Ratis's file of the members has no checksum, but the voters are the seats for good. */
  private static void requireSeated(RaftMembers members, ClusterIdentity cluster)
      throws IOException {
    Set<String> seats = Set.copyOf(cluster.seats());
    if (!members.voters().keySet().equals(seats)
        || !(members.formerVoters().isEmpty() || members.formerVoters().keySet().equals(seats))
        || !Collections.disjoint(members.listeners().keySet(), seats)) {
      throw new IOException("its members, " + members + ", are not those of " + cluster);
    }
  }

  private DiskContents inspectEntries(boolean acceptsLoss) {
    try {
      settleDraft();
      return Files.exists(root) ? read(acceptsLoss) : DiskContents.EMPTY;
    } catch (IOException | RuntimeException e) {
      return lost(e);
    }
  }

  private DiskContents lost(Exception e) {
    if (String.valueOf(e.getMessage()).contains("Too many open files")) {
      throw new UncheckedIOException(new IOException(e));
    }
    LOG.error("The log in {} is damaged, and counts as lost: {}", root, e.toString());
    return DiskContents.EMPTY;
  }

  /**
   * After a crash in {@link #found}. A draft is whole once it has its snapshot, and must then take
   * the place of a log that was set aside for it, which may be the only one left.
   */
  private void settleDraft() throws IOException {
    LogDisk draft = new LogDisk(dataDir, DRAFT, clock, stateFiles);
    if (!Files.exists(root) && draft.snapshots.latest().isPresent()) {
      DurableFiles.move(draft.root, root);
    } else {
      DurableFiles.delete(draft.root);
    }
  }

  /**
   * Has Ratis read the log, which it does not do safely: it takes a file whose size it cannot read
   * to be empty, and deletes it. So each file has a second name until Ratis is seen to hold its
   * entries. If this throws, or the process ends, the next inspection puts the files back.
   *
   * @param reader opens the log, and writes no entry
   */
  public void open(Supplier<RaftLog> reader) throws IOException {
    List<Long> lastIndexes = Segments.keep(current, kept, endsInTornWrite);
    RaftLog log = reader.get();
    for (long index : lastIndexes) {
      if (log.getTermIndex(index) == null) {
        throw new IOException("the segment that ends with entry " + index + " could not be read");
      }
    }
    Segments.putBack(current, kept);
  }

  private DiskContents read(boolean acceptsLoss) throws IOException {
    snapshots.settleReplacement();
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
    Properties meta = new Properties();
    try (Reader in = Files.newBufferedReader(current.resolve("raft-meta"))) {
      meta.load(in);
    }
    AtomicReference<LogPosition> last = new AtomicReference<>(snapshot.position());
    LogEntryProto filed =
        LogEntryProto.parseFrom(Files.readAllBytes(current.resolve("raft-meta.conf")));
    if (!meta.containsKey("votedFor") || membersIn(filed).voters().isEmpty()) {
      throw new IOException("its vote or its members are missing");
    }
    NavigableMap<Long, RaftMembers> members = new TreeMap<>();
    members.put(filed.getIndex(), membersIn(filed));
    LogDigest digest = LogDigest.load(snapshot.state(), snapshot.position().index());
    Segments.Reading reading =
        Segments.read(
            current,
            snapshot.position(),
            entry -> {
              if (entry.getIndex() > snapshot.position().index()) {
                last.set(new LogPosition(entry.getTerm(), entry.getIndex()));
                digest.takeOffer(
                    entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
              }
              if (entry.hasConfigurationEntry()) {
                members.put(entry.getIndex(), membersIn(entry));
              }
            });
    if (!acceptsLoss && !membersIn(filed).equals(members.get(filed.getIndex()))) {
      throw new IOException("its members are not those of entry " + filed.getIndex());
    }
    if (reading.end() == Segments.End.DAMAGED) {
      if (!acceptsLoss) {
        throw new IOException(
            "what follows " + last.get() + " was written whole, and has gone bad");
      }
      LOG.warn("The log in {} is damaged, so what follows {} is given up", root, last.get());
    } else if (!reading.superseded().isEmpty()) {
      // A kill may have left the snapshot in place but not yet durable.
      LOG.info("Dropping {} segments that the snapshot supersedes", reading.superseded().size());
      snapshots.sync();
      for (Path segment : reading.superseded()) {
        DurableFiles.delete(segment);
      }
    }
    endsInTornWrite = reading.end() == Segments.End.TORN;
    nonce = digest.nonce();
    receiptKey = digest.receiptKey();
    return new DiskContents(
        Math.max(Long.parseLong(meta.getProperty("term")), requireNonNull(last.get()).term()),
        last.get(),
        members.lastEntry().getValue());
  }

  /** The {@link LogDigest#nonce} that the last inspection found, committed or not. */
  public int nonce() {
    return nonce;
  }

  /** The {@link LogDigest#receiptKey} that the last inspection found, committed or not. */
  public Optional<ReceiptKey> receiptKey() {
    return receiptKey;
  }

  private static RaftMembers membersIn(LogEntryProto configuration) {
    return RaftMembers.of(LogProtoUtils.toRaftConfiguration(configuration));
  }

  public void requireNoLog() throws IOException {
    if (snapshots.latest().isPresent()) {
      throw new IOException(dataDir + " already holds a cluster's log");
    }
  }

  /**
   * Keeps other processes out until the result is closed. Throws for a log of an unknown format.
   */
  public Closeable lock() throws IOException {
    format.requireKnown();
    return LockedFiles.open(Files.createDirectories(dataDir).resolve("lock"));
  }

  /**
   * Converts a sound log of the previous format in place, for the node of that name. Throws, and
   * converts nothing, if that log was stopped amid a change.
   */
  public void upgrade(String name) throws IOException {
    format.renumber();
    DiskContents found = format.isPrevious() ? inspectEntries(false) : DiskContents.EMPTY;
    if (found.holdsLog()) {
      format.requireSettled(found.members());
      SeatTable table = format.tableFor(name, found.members());
      save(table);
      format.finishUpgrade(table.cluster());
    }
  }

  @Override
  public SeatTable seatTable() throws IOException {
    return JSON.readValue(TwinLines.read(root.resolve(SEATS)), SeatTable.class);
  }

  /**
   * What was applied from this log, which ends at that position. Ratis forgets that at a restart.
   * If the log has lost some of those entries, this tells a roll call that they were saved.
   */
  public Trail trail(LogPosition last) {
    return last.equals(LogPosition.NONE) ? new Trail() : readTrail();
  }

  private Trail readTrail() {
    try {
      return Trail.decode(Files.readAllBytes(root.resolve(TRAIL)));
    } catch (IOException absentOrDamaged) {
      return new Trail();
    }
  }

  @Override
  public void save(SeatTable table) throws IOException {
    TwinLines.write(root.resolve(SEATS), JSON.writeValueAsString(table));
  }

  /**
   * How much longer to wait for a vote, which must first be synced to a disk like this one. That is
   * twice the time that {@link #enterTerm} took, since the voter may be amid another write.
   */
  public int syncAllowanceMs() {
    return Math.clamp(2 * termWriteMs, 0, MAX_ALLOWANCE_MS);
  }

  /** In place and with no sync, so that no command waits. It has a checksum. */
  public void save(Trail trail) throws IOException {
    Files.write(
        root.resolve(TRAIL), trail.encode(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Gives every entry after the latest snapshot, committed or not. */
  public void replay(Consumer<LogEntryProto> reader) throws IOException {
    LogPosition snapshot = snapshots.latest().orElseThrow().position();
    Segments.read(
        current,
        snapshot,
        entry -> {
          if (entry.getIndex() > snapshot.index()) {
            reader.accept(entry);
          }
        });
  }

  @Override
  public void reset(ClusterIdentity cluster) throws IOException {
    setAside();
    Files.createDirectories(current);
    Files.createDirectories(group.resolve("sm"));
    format.write(cluster);
    DurableFiles.syncTree(root);
    DurableFiles.sync(dataDir);
  }

  @Override
  public void enterTerm(long term) throws IOException {
    // A copy, or a process that was killed, may have left files that are only in the page cache.
    DurableFiles.syncTree(root);
    String meta = "term=" + term + "\nvotedFor=" + NOBODY + "\n";
    long beganMs = clock.monotonicMs();
    DurableFiles.write(current.resolve("raft-meta"), meta.getBytes(UTF_8));
    termWriteMs = clock.monotonicMs() - beganMs;
  }

  /** Begins a new cluster's log with a state, and only then sets the old log aside. */
  public void found(SeatTable table, RaftMembers members, Snapshots.Saver state)
      throws IOException {
    LogPosition start = new LogPosition(1, 1);
    LogDisk draft = new LogDisk(dataDir, DRAFT, clock, stateFiles);
    DurableFiles.delete(draft.root);
    draft.reset(table.cluster());
    draft.save(table);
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
    snapshots.settleReplacement();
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
