package org.highwater.consensus.recovery;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.consensus.recovery.NodeStatus.Stage;
import org.highwater.consensus.seats.ClusterIdentity;
import org.highwater.consensus.seats.DiskCondition;
import org.highwater.consensus.seats.Run;
import org.highwater.consensus.seats.SeatTable;
import org.highwater.consensus.seats.Seats;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one node from its start to the point where it holds all that its seat ever acknowledged.
 * docs/recovery.md has the rules. It sends nothing and never waits: its owner polls the others,
 * hands it the answers, and runs Raft while it {@linkplain #isAdmitted is admitted}. Safe for any
 * thread.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** The log's files. Each change is durable on return. */
  public interface Disk {
    /** Reads and checks every file. */
    DiskContents inspect();

    /** Of a disk in which {@link #inspect} found no log. */
    default Optional<NodeStatus.Salvage> salvageable() {
      return Optional.empty();
    }

    /** Of a disk that holds a log. */
    SeatTable seatTable() throws IOException;

    void save(SeatTable table) throws IOException;

    /** Sets aside whatever is there, and is ready to be sent that cluster's log. */
    void reset(ClusterIdentity cluster) throws IOException;

    /** Moves to a term in which this node may have voted, and so never will again. */
    void enterTerm(long term) throws IOException;
  }

  private final String address;
  private final Set<String> configuredVoters;
  private final Seats seats;
  private final DurabilityMark mark;
  private final Disk disk;
  private final Witnesses witnesses;
  private final RandomGenerator random;

  private volatile Stage stage = Stage.ASKING;

  /** What the disk holds. Null until it is inspected, and again from when Raft may change it. */
  private volatile @Nullable DiskContents atRest;

  /**
   * What was last written to the disk. Null while the files there are not this node's to change.
   */
  private volatile @Nullable SeatTable onDisk;

  private volatile NodeStatus.@Nullable Salvage salvage;

  // These two are kept in the mark, whose Holder describes them.
  private Run caughtUpRun = Run.NONE;
  private Run unbrokenRun = Run.NONE;

  /** The runs that answered the last poll of this node's run. */
  private Map<String, Run> told = Map.of();

  /** Those that have polled this node since it learned that a later disk had its address. */
  private final Set<String> callers = new HashSet<>();

  private long term;
  private volatile LogPosition minLog = LogPosition.BEYOND;
  private RaftMembers members = RaftMembers.NONE;

  /**
   * @param address of this node's log
   * @param configuredVoters those in its configuration file, which matter only to an empty disk
   */
  public Recovery(
      String address,
      Set<String> configuredVoters,
      Seats seats,
      DurabilityMark mark,
      Disk disk,
      Witnesses witnesses,
      RandomGenerator random) {
    this.address = address;
    this.configuredVoters = configuredVoters;
    this.seats = seats;
    this.mark = mark;
    this.disk = disk;
    this.witnesses = witnesses;
    this.random = random;
    Optional<DurabilityMark.Holder> earlier = mark.recall();
    if (earlier.isPresent()) {
      seats.replace(earlier.get().table(), earlier.get().offsets());
      caughtUpRun = earlier.get().caughtUp();
      unbrokenRun = earlier.get().unbroken();
    }
  }

  /**
   * Call it at the start, and whenever Raft has stopped. The run goes on if nothing is forgotten.
   */
  public void inspect() throws IOException {
    // Without the lock, since it reads every file.
    DiskContents found = disk.inspect();
    salvage = found.holdsLog() ? null : disk.salvageable().orElse(null);
    onInspected(found);
  }

  private synchronized void onInspected(DiskContents found) throws IOException {
    onDisk = found.holdsLog() ? disk.seatTable() : null;
    if (onDisk != null && onDisk.cluster().equals(seats.cluster())) {
      seats.onDisk(onDisk);
    } else if (onDisk != null) {
      enter(onDisk);
    }
    SeatTable table = seats.table();
    if (found.holdsLog()
        && table.own().equals(caughtUpRun)
        && seats.holds(table.name(), caughtUpRun)
        && mark.isReachedBy(found)) {
      LOG.info("Resuming: this disk reaches the durability mark, with {}", found.last());
      seats.resume(address);
      seats.setCondition(DiskCondition.WHOLE);
      minLog = LogPosition.NONE;
      members = found.members();
      stage = Stage.CAUGHT_UP;
    } else {
      leaveSeat();
    }
    term = found.term();
    atRest = found;
  }

  private void enter(SeatTable table) throws IOException {
    seats.replace(table, Map.of());
    caughtUpRun = Run.NONE;
    unbrokenRun = Run.NONE;
    mark.startOver(holder(), false);
  }

  private void leaveSeat() {
    seats.leave();
    stage = Stage.ASKING;
    minLog = LogPosition.BEYOND;
  }

  /** For a node whose Raft has stopped, and whose memory may be as old as its disk. */
  public synchronized void distrustMemory() throws IOException {
    leaveSeat();
    caughtUpRun = Run.NONE;
    unbrokenRun = Run.NONE;
    atRest = null;
    mark.setHolder(holder());
  }

  /** On an operator's order, for a node whose Raft has stopped. Its log is set aside. */
  public synchronized void leaveFor(ClusterIdentity other) throws IOException {
    leaveSeat();
    atRest = null;
    onDisk = null;
    disk.reset(other);
    enter(SeatTable.blank(other, seats.table().name()));
  }

  /**
   * What to say in a poll. Every run that this node has heard of is durable by then.
   *
   * @param log what this node held at some moment after the request arrived
   * @param applied the last entry that the disk records as applied
   */
  public synchronized NodeStatus status(DiskContents log, LogPosition applied, boolean forming)
      throws IOException {
    SeatTable table = sync();
    if (onDisk == null) {
      table =
          new SeatTable(
              table.cluster(),
              table.name(),
              Run.NONE,
              DiskCondition.BLANK,
              table.runs(),
              table.locations());
    }
    return new NodeStatus(
        table,
        stage,
        new DiskContents(Math.max(log.term(), mark.term()), log.last(), log.members()),
        mark.committed().max(applied),
        remembers(),
        seats.heard(),
        forming,
        onDisk == null ? salvage : null,
        witnesses.about(table.cluster()).orElse(null));
  }

  /** Call it once this node has learned that caller's table. */
  public synchronized void onPolledBy(String peer) {
    if (seats.wasReplacedAt(address)) {
      callers.add(peer);
    }
  }

  private SeatTable sync() throws IOException {
    DurabilityMark.Holder now = holder();
    mark.setHolder(now);
    if (onDisk != null && !now.table().equals(onDisk)) {
      disk.save(now.table());
      onDisk = now.table();
    }
    return now.table();
  }

  private DurabilityMark.Holder holder() {
    OptionalLong time = mark.time().recall();
    return new DurabilityMark.Holder(
        seats.table(),
        seats.offsets(),
        caughtUpRun,
        unbrokenRun,
        time.isPresent() ? time.getAsLong() : null);
  }

  private boolean remembers() {
    return seats.holds(seats.table().name(), unbrokenRun);
  }

  /**
   * Takes one step on a poll's answers. Polls must not overlap.
   *
   * @param self what this node said when it began the poll
   * @param ordered the id of the cluster that an operator has told it to join
   * @return empty if this node may vote, or follows voters that are caught up
   */
  public synchronized Optional<StartDecision> onPoll(
      NodeStatus self, List<NodeStatus> replies, OptionalLong ordered) throws IOException {
    replies.forEach(reply -> seats.learn(reply.table()));
    if (stage == Stage.CLAIMING
        && !self.log().holdsLog()
        && belongsElsewhere(self, replies, ordered)) {
      leaveSeat();
      onDisk = null;
    }
    StartDecision decision = new StartDecision.Wait("the answers to a poll");
    if (self.run().equals(seats.run()) && stage != Stage.CAUGHT_UP) {
      decision = stage == Stage.ASKING ? ask(self, replies, ordered) : callRoll(self, replies);
    }
    boolean waits = minLog.equals(LogPosition.BEYOND) && !(decision instanceof StartDecision.Admit);
    return waits ? Optional.of(decision) : Optional.empty();
  }

  /** Nothing ties an empty disk to a cluster that was given up before it could enter. */
  private boolean belongsElsewhere(
      NodeStatus self, List<NodeStatus> replies, OptionalLong ordered) {
    StartDecision choice =
        ClusterChoice.decide(self.name(), configuredVoters, ordered, with(self, replies));
    return choice instanceof StartDecision.FormCluster
        || (choice instanceof StartDecision.Admit admit && !admit.cluster().equals(self.cluster()));
  }

  /** A claim unseats the holder, so it is made only if it can succeed and the holder seems gone. */
  private StartDecision ask(NodeStatus self, List<NodeStatus> replies, OptionalLong ordered)
      throws IOException {
    if (witnessOfHolder(seats.cluster(), replies).isPresent()) {
      seats.onHolderExpected();
      callers.clear();
    } else if (onDisk != null && isInPlaceOfLaterDisk(replies)) {
      LOG.warn("This disk is older than one that was in its place, so it counts as empty");
      seats.setCondition(DiskCondition.BLANK);
    }
    List<NodeStatus> answers = with(status(self.log(), self.saved(), self.forming()), replies);
    StartDecision decision =
        onDisk == null
            ? ClusterChoice.decide(self.name(), configuredVoters, ordered, answers)
            : RollCall.decide(seats.cluster(), answers);
    if (!(decision instanceof StartDecision.Admit admit)) {
      return decision;
    }
    Optional<NodeStatus> witness = witnessOfHolder(admit.cluster(), replies);
    if (witness.isPresent()) {
      return new StartDecision.Wait(
          "its seat: %s still hears another process named %s"
              .formatted(witness.get().name(), self.name()));
    }
    seats.onHolderSilent();
    if (onDisk != null && seats.awaitsSuccessor()) {
      return new StartDecision.Wait(
          "its seat: a later disk holds it, and may only be pausing. To go back to this machine, announce its addresses with \"highwater members add\"");
    }
    claim(admit, replies);
    return new StartDecision.Wait("the other voters to learn of this start");
  }

  /**
   * Whether the voters find this displaced disk where the later one was. That one has then been put
   * back, so waiting for it is as vain as beside an empty disk. The entries here are kept.
   */
  private boolean isInPlaceOfLaterDisk(List<NodeStatus> replies) {
    List<String> voters =
        replies.stream().map(NodeStatus::name).filter(seats.cluster().seats()::contains).toList();
    return seats.table().condition() == DiskCondition.DISPLACED
        && seats.wasReplacedAt(address)
        && !voters.isEmpty()
        && callers.containsAll(voters);
  }

  /** A node that still hears the holder of this node's seat in that cluster. */
  private Optional<NodeStatus> witnessOfHolder(ClusterIdentity cluster, List<NodeStatus> replies) {
    String seat = seats.table().name();
    return replies.stream()
        .filter(reply -> reply.cluster().equals(cluster) && reply.heard().contains(seat))
        .findFirst();
  }

  private void claim(StartDecision.Admit admit, List<NodeStatus> replies) throws IOException {
    boolean isEmpty = onDisk == null;
    if (isEmpty) {
      SeatTable blank = SeatTable.blank(admit.cluster(), seats.table().name());
      disk.reset(admit.cluster());
      if (!admit.cluster().equals(seats.cluster())) {
        enter(blank);
        replies.forEach(reply -> seats.learn(reply.table()));
      }
      seats.onAnotherDisk();
      onDisk = blank;
    }
    if (!admit.isNew() && !wouldStopAnOldLog()) {
      mark.time().forget();
    }
    boolean remembers = remembers();
    seats.claim(address, random);
    unbrokenRun = remembers ? seats.run() : Run.NONE;
    if (isEmpty && admit.isNew()) {
      seats.setCondition(DiskCondition.NEW);
    }
    told = Map.of();
    callers.clear();
    caughtUpRun = Run.NONE;
    stage = Stage.CLAIMING;
    mark.startOver(holder(), true);
    sync();
  }

  /**
   * Whether every roll call is held to this mark. Any other must not give the log the time, which
   * ends its wait for the switches. The voters do not wait for a non-voter, and the mark of another
   * cluster knows nothing of this one's commits.
   */
  private boolean wouldStopAnOldLog() {
    return seats.cluster().seats().contains(seats.table().name())
        && !mark.committed().equals(LogPosition.NONE);
  }

  /**
   * Only a second answer counts, from the run that gave the first. Until all of them knew of this
   * run, its predecessor could still win a vote or save an entry with one that had answered.
   */
  private StartDecision callRoll(NodeStatus self, List<NodeStatus> replies) throws IOException {
    ClusterIdentity cluster = seats.cluster();
    List<NodeStatus> holders =
        replies.stream()
            .filter(one -> one.cluster().equals(cluster) && seats.holds(one.name(), one.run()))
            .toList();
    List<NodeStatus> second =
        holders.stream().filter(one -> one.run().equals(told.get(one.name()))).toList();
    told = holders.stream().collect(Collectors.toMap(NodeStatus::name, NodeStatus::run));
    if (!seats.isUnseated()
        && RollCall.decide(cluster, with(self, second)) instanceof StartDecision.Admit admit) {
      admit(admit);
      return admit;
    }
    StartDecision prospect = RollCall.decide(cluster, with(self, replies));
    if (prospect instanceof StartDecision.Admit) {
      return new StartDecision.Wait("the other voters to take their seats");
    }
    return prospect;
  }

  /** Called again with each poll until caught up, since a later one may free this node's vote. */
  private void admit(StartDecision.Admit admit) throws IOException {
    sync();
    if (minLog.reaches(admit.minLog())) {
      minLog = admit.minLog();
    }
    if (stage == Stage.CLAIMING) {
      LOG.info("Joining in term {} of {}", admit.term(), admit.cluster());
      term = admit.term();
      members = admit.members();
      stage = Stage.ADMITTED;
    }
  }

  private static List<NodeStatus> with(NodeStatus self, List<NodeStatus> replies) {
    return Stream.concat(Stream.of(self), replies.stream()).toList();
  }

  /** Call it just before Raft starts. Returns whom Raft is to know if the disk names nobody. */
  public synchronized RaftMembers startRaft() throws IOException {
    atRest = null;
    disk.enterTerm(term);
    mark.raise(term, LogPosition.NONE);
    return members;
  }

  /**
   * The disk, which held that, is about to lose its entries to make room for a snapshot. The run
   * goes on, since it remembers what it had, and elects no older log.
   */
  public synchronized void emptied(DiskContents old) throws IOException {
    stage = Stage.ADMITTED;
    caughtUpRun = Run.NONE;
    seats.setCondition(DiskCondition.BLANK);
    term = old.term();
    minLog = minLog.max(old.last());
    members = old.members();
    sync();
  }

  /** This node has applied an entry that it proposed after it was admitted. */
  public synchronized void caughtUp() throws IOException {
    seats.setCondition(DiskCondition.WHOLE);
    caughtUpRun = seats.run();
    unbrokenRun = caughtUpRun;
    minLog = LogPosition.NONE;
    stage = Stage.CAUGHT_UP;
    sync();
  }

  /** Whether this node may take part in Raft. */
  public boolean isAdmitted() {
    Stage now = stage;
    return now == Stage.ADMITTED || now == Stage.CAUGHT_UP;
  }

  /** An empty disk has none until it enters one, whatever its mark remembers. */
  public ClusterIdentity cluster() {
    SeatTable table = onDisk;
    return table == null ? ClusterIdentity.NONE : table.cluster();
  }

  public Stage stage() {
    return stage;
  }

  /** This node may help to elect only a log that reaches this. */
  public LogPosition minLog() {
    return minLog;
  }

  /** What the disk holds, between an inspection and the next start of Raft. */
  public Optional<DiskContents> atRest() {
    return Optional.ofNullable(atRest);
  }
}
