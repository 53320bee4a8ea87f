package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.util.ProtoUtils;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.RaftMembers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log's files, as seen while Ratis is not running. This class owns the layout:
 *
 * <pre>
 * log/era                              which history these files belong to
 * log/GROUP/current/raft-meta          term and vote
 * log/GROUP/current/raft-meta.conf     members
 * log/GROUP/current/log_*              entries
 * log/GROUP/sm/TERM_INDEX/             snapshots; every history begins with one
 * set-aside/MILLISECOND/               an earlier log/ that was damaged or superseded
 * </pre>
 */
public final class LogDisk {
  public static final int MAX_ENTRY_BYTES = 16 << 20;

  /** The same for every cluster, since eras tell histories apart. */
  public static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.fromString("68696768-7761-7465-7200-000000000001"));

  private static final Logger LOG = LoggerFactory.getLogger(LogDisk.class);
  private static final int KEPT_ASIDE = 3;

  /** Not a legal name, so no candidate can claim this vote. */
  private static final String NOBODY = "(forgotten)";

  private final Path dataDir;
  private final Path root;
  private final Path group;
  private final Path current;
  private final Snapshots snapshots;

  public LogDisk(Path dataDir) {
    this(dataDir.toAbsolutePath().normalize(), "log");
  }

  private LogDisk(Path dataDir, String name) {
    this.dataDir = dataDir;
    this.root = dataDir.resolve(name);
    this.group = root.resolve(GROUP.getUuid().toString());
    this.current = group.resolve("current");
    this.snapshots = new Snapshots(group.resolve("sm"));
  }

  public Path root() {
    return root;
  }

  public Snapshots snapshots() {
    return snapshots;
  }

  public long freeBytes() throws IOException {
    return Files.createDirectories(dataDir).toFile().getUsableSpace();
  }

  /** Reads and checks every file. Damaged files stay where they are until there are better. */
  public DiskContents inspect() {
    try {
      return Files.exists(root) ? read() : DiskContents.EMPTY;
    } catch (IOException | RuntimeException e) {
      LOG.error("The log in {} is damaged, and counts as lost: {}", root, e.toString());
      return DiskContents.EMPTY;
    }
  }

  private DiskContents read() throws IOException {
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
    AtomicReference<LogEntryProto> members =
        new AtomicReference<>(
            LogEntryProto.parseFrom(Files.readAllBytes(current.resolve("raft-meta.conf"))));
    if (!meta.containsKey("votedFor")
        || requireNonNull(members.get()).getConfigurationEntry().getPeersCount() < 1) {
      throw new IOException("its vote or its members are missing");
    }
    replay(
        entry -> {
          last.set(new LogPosition(entry.getTerm(), entry.getIndex()));
          if (entry.hasConfigurationEntry()
              && entry.getIndex() > requireNonNull(members.get()).getIndex()) {
            members.set(entry);
          }
        });
    return new DiskContents(
        readEra(),
        Math.max(Long.parseLong(meta.getProperty("term")), requireNonNull(last.get()).term()),
        last.get(),
        RaftMembers.of(LogProtoUtils.toRaftConfiguration(members.get())));
  }

  /** It is written twice, so that a flipped bit cannot pass for a later history. */
  private long readEra() throws IOException {
    List<String> copies = Files.readAllLines(root.resolve("era"));
    if (copies.size() != 2 || !copies.get(0).equals(copies.get(1))) {
      throw new IOException("its era is unreadable");
    }
    return Long.parseLong(copies.get(0));
  }

  /** Gives every entry after the latest snapshot, committed or not. */
  public void replay(Consumer<LogEntryProto> reader) throws IOException {
    Segments.read(current, snapshots.latest().orElseThrow().position().index(), reader);
  }

  /** Starts over with no entries, ready to be sent a history. */
  public void reset(long era) throws IOException {
    setAside();
    Files.createDirectories(current);
    Files.createDirectories(group.resolve("sm"));
    DurableFiles.write(root.resolve("era"), (era + "\n").repeat(2).getBytes(UTF_8));
    DurableFiles.syncTree(root);
    DurableFiles.sync(dataDir);
  }

  /** Moves to a term in which this node may have voted, and so never will again. */
  public void enterTerm(long term) throws IOException {
    String meta = "term=" + term + "\nvotedFor=" + NOBODY + "\n";
    DurableFiles.write(current.resolve("raft-meta"), meta.getBytes(UTF_8));
  }

  /** Begins a new history from a state, and only then sets the old one aside. */
  public void found(long era, LogPosition start, RaftMembers roster, Snapshots.Saver state)
      throws IOException {
    LogDisk draft = new LogDisk(dataDir, "log.draft");
    DurableFiles.delete(draft.root);
    draft.reset(era);
    draft.enterTerm(start.term());
    LogEntryProto members =
        LogEntryProto.newBuilder()
            .setTerm(start.term())
            .setIndex(start.index())
            .setConfigurationEntry(
                RaftConfigurationProto.newBuilder()
                    .addAllPeers(ProtoUtils.toRaftPeerProtos(roster.votingPeers()))
                    .addAllListeners(ProtoUtils.toRaftPeerProtos(roster.listeningPeers())))
            .build();
    DurableFiles.write(draft.current.resolve("raft-meta.conf"), members.toByteArray());
    draft.snapshots.take(start, state);
    setAside();
    DurableFiles.move(draft.root, root);
  }

  /** Ratis never removes what an interrupted transfer leaves behind. */
  public void dropUnfinishedTransfers() throws IOException {
    DurableFiles.delete(group.resolve("tmp"));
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
    Path aside = Files.createDirectories(dataDir.resolve("set-aside"));
    List<Path> earlier = DurableFiles.children(aside);
    for (Path old : earlier.subList(0, Math.max(0, earlier.size() - KEPT_ASIDE + 1))) {
      DurableFiles.delete(old);
    }
    Path target = aside.resolve(Long.toString(System.currentTimeMillis()));
    DurableFiles.move(root, target);
    LOG.warn("Set the old log aside in {}", target);
  }
}
