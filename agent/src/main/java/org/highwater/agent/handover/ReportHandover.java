package org.highwater.agent.handover;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.highwater.agent.handover.ReportFolder.Name;
import org.highwater.agent.uplink.EventCounters;
import org.highwater.agent.uplink.Uplink;
import org.highwater.core.plan.Budgets;
import org.highwater.wire.message.Predecessor;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a switch's undelivered reports outlast its process. Each frame is copied to a {@link
 * ReportFolder} as it is made, and a report's file goes when the send buffer lets go of its epoch.
 * The next process sends the whole reports that it finds there as its own.
 *
 * <p>That counts nothing twice. Coordinators keep the frames of two incarnations apart, and count
 * one whole report of a switch in an epoch. A process inherits only epochs that closed before it
 * began, so it never measures one of them. It tells coordinators which incarnation did, since they
 * leave out an epoch in which any other ran.
 *
 * <p>The switch's thread calls it, and waits for the disk only to list the folder at the start.
 */
public final class ReportHandover {
  private static final Logger LOG = LoggerFactory.getLogger(ReportHandover.class);

  /** If a slow disk leaves so much unwritten, further frames get no copy. */
  private static final int MOST_UNWRITTEN_BYTES = Budgets.SEND_BUFFER_BYTES / 2;

  /** Every status names them, so a switch that keeps crashing gives up the oldest one's reports. */
  private static final int MOST_PREDECESSORS = 16;

  /** One thread serves all of a process's switches. */
  private static final Executor THREAD =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("handover", true));

  /** What it needs of the uplink. */
  public interface Outlet {
    /** Empty until the switch works for one. */
    String cluster();

    /** Those that its cluster carries on from, as after a change of the voters. */
    List<String> formerClusters();

    /** The cluster's; 0 until it is known. */
    int wireVersion();

    /** Whether another process may still run as this switch, as far as it has heard. */
    boolean hasRival();

    /** Whether the send buffer has frames of that epoch. */
    boolean holds(long epoch);

    /** Whether it has a report of that epoch which no answer has. */
    boolean isUnanswered(long epoch);

    /** Whether the send buffer can take an old frame now. */
    boolean hasRoom();

    void enqueue(long epoch, byte[] frame, boolean sealed);

    static Outlet of(Uplink uplink) {
      return new Outlet() {
        @Override
        public String cluster() {
          return uplink.cluster();
        }

        @Override
        public List<String> formerClusters() {
          return uplink.formerClusters();
        }

        @Override
        public boolean isUnanswered(long epoch) {
          return uplink.isUnanswered(epoch);
        }

        @Override
        public int wireVersion() {
          return uplink.wireVersion();
        }

        @Override
        public boolean hasRival() {
          return uplink.hasRival();
        }

        @Override
        public boolean holds(long epoch) {
          return uplink.holds(epoch);
        }

        @Override
        public boolean hasRoom() {
          return !uplink.waitsForSpool(Long.MAX_VALUE);
        }

        @Override
        public void enqueue(long epoch, byte[] frame, boolean sealed) {
          uplink.enqueue(epoch, frame, sealed);
        }
      };
    }
  }

  private interface DiskTask {
    void run() throws IOException;
  }

  private final ReportFolder folder;
  private final Executor disk;
  private final Outlet outlet;
  private final EventCounters events;
  private final AtomicInteger unwrittenBytes = new AtomicInteger();

  /** The predecessors' reports that have yet to enter the send buffer, oldest first. */
  private final Deque<Name> inherited = new ArrayDeque<>();

  /** The files of the reports that have entered it, its own among them. */
  private final Set<Name> buffered = new HashSet<>();

  private List<Predecessor> predecessors = List.of();

  /** The rest of the first inherited report. */
  private @Nullable CompletableFuture<Deque<byte[]>> reading;

  private long lastDoubtfulEpoch;

  /** Reports up to this epoch have been synced, if they needed it. */
  private long syncedEpoch;

  /** Only the disk's thread touches it, after the start. */
  private boolean hasWarned;

  /**
   * @param startEpoch the one in which this process began, by its own clock
   */
  public static ReportHandover open(
      Path folder, int switchId, long startEpoch, Outlet outlet, EventCounters events) {
    return new ReportHandover(
        new ReportFolder(folder, switchId), THREAD, startEpoch, outlet, events);
  }

  ReportHandover(
      ReportFolder folder, Executor disk, long startEpoch, Outlet outlet, EventCounters events) {
    this.folder = folder;
    this.disk = disk;
    this.outlet = outlet;
    this.events = events;
    attempt(() -> inherit(folder.own(), startEpoch));
  }

  private void inherit(List<Name> found, long startEpoch) {
    List<Predecessor> authors = new ArrayList<>();
    for (Name name :
        found.stream().sorted(Comparator.comparingLong(Name::epoch).reversed()).toList()) {
      boolean isNewAuthor =
          authors.isEmpty() || authors.getLast().getIncarnation() != name.incarnation();
      if (name.epoch() >= (inherited.isEmpty() ? startEpoch : inherited.getFirst().epoch())
          || (isNewAuthor && authors.size() == MOST_PREDECESSORS)) {
        delete(name);
        continue;
      }
      Predecessor.Builder author =
          isNewAuthor
              ? Predecessor.newBuilder()
                  .setIncarnation(name.incarnation())
                  .setLastEpoch(name.epoch())
              : authors.removeLast().toBuilder();
      authors.add(author.setFirstEpoch(name.epoch()).build());
      inherited.addFirst(name);
    }
    predecessors = List.copyOf(authors);
  }

  /** Who measured the reports that it has inherited, for as long as it has any. */
  public List<Predecessor> predecessors() {
    return predecessors;
  }

  /** Copies a frame of this process that has just entered the send buffer. */
  public void keep(long epoch, long incarnation, byte[] frame, boolean sealed) {
    String cluster = outlet.cluster();
    if (cluster.isEmpty() || epoch <= lastDoubtfulEpoch || outlet.hasRival()) {
      return;
    }
    if (unwrittenBytes.get() > MOST_UNWRITTEN_BYTES) {
      events.count("frames_not_kept_for_restart");
      return;
    }
    Name name = new Name(epoch, incarnation);
    if (!buffered.contains(name)) {
      deleteBuffered(each -> !outlet.holds(each.epoch()));
      buffered.add(name);
    }
    unwrittenBytes.addAndGet(frame.length);
    onDisk(
        () -> {
          unwrittenBytes.addAndGet(-frame.length);
          if (!folder.isOwned()) {
            // Its last owner ran beside this process, so neither can vouch for those epochs.
            for (Name stale : folder.own()) {
              folder.delete(stale);
            }
          }
          folder.append(name, cluster, frame);
        });
    if (sealed && outlet.isUnanswered(epoch - 1)) {
      syncUndelivered(epoch);
    }
  }

  /**
   * A report that is in no answer when the next is sealed is waiting out some fault, and so will
   * that next one. Both must outlast a loss of power too. A healthy switch syncs nothing.
   */
  private void syncUndelivered(long sealedEpoch) {
    for (Name name : buffered) {
      if (name.epoch() > syncedEpoch
          && name.epoch() <= sealedEpoch
          && outlet.isUnanswered(name.epoch())) {
        events.count("reports_synced");
        onDisk(() -> folder.sync(name));
      }
    }
    syncedEpoch = sealedEpoch;
  }

  /** Moves inherited frames into the send buffer, and says whether it should be called soon. */
  public boolean poll() {
    String cluster = outlet.cluster();
    // A coordinator of the first version would take the reports' author for a rival.
    if (inherited.isEmpty() || cluster.isEmpty() || outlet.wireVersion() <= WireVersion.FIRST) {
      return false;
    }
    Name name = inherited.getFirst();
    if (reading == null) {
      List<String> clusters = new ArrayList<>(List.of(cluster));
      clusters.addAll(outlet.formerClusters());
      reading = CompletableFuture.supplyAsync(() -> read(name, clusters), disk);
    }
    if (!reading.isDone()) {
      return true;
    }
    Deque<byte[]> frames = reading.resultNow();
    while (!frames.isEmpty() && outlet.hasRoom()) {
      byte[] frame = frames.remove();
      outlet.enqueue(name.epoch(), frame, frames.isEmpty());
      events.count("reports_inherited", frames.isEmpty() ? 1 : 0);
    }
    if (frames.isEmpty()) {
      buffered.add(inherited.removeFirst());
      reading = null;
    }
    return true;
  }

  private Deque<byte[]> read(Name name, List<String> clusters) {
    Deque<byte[]> frames = new ArrayDeque<>();
    attempt(() -> frames.addAll(folder.read(name, clusters)));
    return frames;
  }

  /**
   * Another process has run as this switch, perhaps up to that epoch. A successor would not know of
   * it, and coordinators that restart forget it, so this incarnation hands none of those on.
   */
  public void doubt(long incarnation, long throughEpoch) {
    lastDoubtfulEpoch = Math.max(lastDoubtfulEpoch, throughEpoch);
    deleteBuffered(each -> each.incarnation() == incarnation);
  }

  /** Gives up every report, as the send buffer does for a new incarnation. */
  public void clear() {
    buffered.addAll(inherited);
    inherited.clear();
    reading = null;
    lastDoubtfulEpoch = 0;
    deleteBuffered(_ -> true);
  }

  /** Leaves the files to the next process. */
  public void close() {
    attempt(folder::close);
  }

  private void deleteBuffered(Predicate<Name> isUnwanted) {
    List<Name> unwanted = buffered.stream().filter(isUnwanted).toList();
    unwanted.forEach(this::delete);
    unwanted.forEach(buffered::remove);
    if (!predecessors.isEmpty() && inherited.isEmpty()) {
      long lastEpoch = predecessors.getFirst().getLastEpoch();
      predecessors =
          buffered.stream().anyMatch(each -> each.epoch() <= lastEpoch) ? predecessors : List.of();
    }
  }

  private void delete(Name name) {
    onDisk(() -> folder.delete(name));
  }

  private void onDisk(DiskTask task) {
    disk.execute(() -> attempt(task));
  }

  private void attempt(DiskTask task) {
    try {
      task.run();
    } catch (IOException e) {
      if (!hasWarned) {
        hasWarned = true;
        LOG.warn("Cannot keep reports in {}, so a restart may lose some: {}", folder, e.toString());
      }
    }
  }
}
