package org.highwater.coordinator.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import org.highwater.state.history.HistoryState;
import org.highwater.state.history.StepFiles;
import org.highwater.state.message.HistoryPage;
import org.highwater.state.message.StepId;
import org.highwater.state.message.StoredStep;

/**
 * Checks this coordinator's files against the series in the replicated state, one file at a time
 * and newest first, and copies the steps that it lacks from other coordinators. Steps never change,
 * so any copy is right. One thread calls {@link #checkNext}, and any may call the rest.
 */
public final class Backfill {
  /** A reply ends with the step that takes it past this, which a gigabit link sends in 8 ms. */
  private static final int PAGE_BYTES = 1 << 20;

  /** Another coordinator, whose {@link #answer} it calls. It throws if that gives no reply. */
  public interface Peer {
    byte[] ask(byte[] request) throws IOException;
  }

  private final StepFiles files;
  private final Supplier<List<Peer>> peers;
  private final SequencedSet<StepId> unchecked = new LinkedHashSet<>();

  /** The files that lack a step which no other coordinator gave. */
  private final SequencedSet<StepId> lacking = new LinkedHashSet<>();

  /** The files that this disk may never have had whole, and that another coordinator may have. */
  private final Set<StepId> owed = new HashSet<>();

  public Backfill(StepFiles files, Supplier<List<Peer>> peers) {
    this.files = files;
    this.peers = peers;
  }

  /** Has every file checked that should exist. */
  public void checkAll(HistoryState history, long nowMinute) {
    List<StepId> all = newestFirst(history, nowMinute);
    synchronized (this) {
      unchecked.addAll(all);
    }
  }

  /**
   * For a coordinator that may have missed steps. The files that those would be in are checked
   * first, and are owed until each step is here or lost. A step is lost once every other
   * coordinator has replied without it, which is noted on disk and told to whoever asks for it
   * later.
   */
  public void catchUp(HistoryState history, long nowMinute) {
    List<StepId> doubtful =
        newestFirst(history, nowMinute).stream().filter(files::isAtAGap).toList();
    synchronized (this) {
      owed.addAll(doubtful);
      doubtful.reversed().forEach(unchecked::addFirst);
    }
  }

  private static List<StepId> newestFirst(HistoryState history, long nowMinute) {
    return history.all().stream()
        .flatMap(series -> series.kept(nowMinute).map(StepFiles::fileOf).distinct())
        .sorted(Comparator.comparingLong(StepId::getMinute).reversed())
        .toList();
  }

  /** Has this step's file checked before the others, since a reader wants it. */
  public synchronized void checkFirst(StepId step) {
    unchecked.addFirst(StepFiles.fileOf(step));
  }

  /** Has the files checked again that could not be filled, or that anybody could not read. */
  public synchronized void retry() {
    files.takeUnreadable().forEach(unchecked::addFirst);
    unchecked.addAll(lacking);
    lacking.stream().filter(owed::contains).forEach(unchecked::addFirst);
  }

  synchronized boolean isLacking(StepId file) {
    return lacking.contains(file);
  }

  public synchronized int owedFiles() {
    return owed.size();
  }

  public synchronized int uncheckedFiles() {
    return unchecked.size();
  }

  public synchronized int lackingFiles() {
    return lacking.size();
  }

  /** Returns how many bytes it read and copied, or nothing if no file waits. */
  public Optional<Long> checkNext(HistoryState history, long nowMinute) throws IOException {
    StepId file;
    synchronized (this) {
      if (unchecked.isEmpty()) {
        return Optional.empty();
      }
      file = unchecked.getFirst();
    }
    boolean isWhole = false;
    boolean isSettled = false;
    Set<Long> noted = files.lostIn(file);
    Set<Long> lost = new HashSet<>(noted);
    try {
      Set<Long> present;
      try {
        present = files.read(file).keySet();
      } catch (IOException unreadable) {
        // The error may pass, so the file gives way only to a whole copy.
        List<StepId> wanted = keptIn(file, history, nowMinute);
        List<StoredStep> copies = new ArrayList<>();
        isSettled = copy(wanted, lost, copies::addAll);
        if (copies.isEmpty() || !wanted.isEmpty()) {
          throw unreadable;
        }
        files.replace(file, copies);
        present = files.read(file).keySet();
      }
      List<StepId> wanted = new ArrayList<>();
      for (StepId step : keptIn(file, history, nowMinute)) {
        if (!present.contains(step.getMinute())) {
          wanted.add(step);
        }
      }
      isSettled = copy(wanted, lost, files::write);
      isWhole = wanted.isEmpty();
      lost.retainAll(minutesOf(wanted));
      if (!lost.equals(noted)) {
        files.noteLost(file, lost);
      }
      return Optional.of(files.bytesOf(file));
    } finally {
      note(file, isWhole, isSettled);
    }
  }

  private static List<StepId> keptIn(StepId file, HistoryState history, long nowMinute) {
    return new ArrayList<>(
        history.find(file.getQuery()).map(each -> each.keptIn(file, nowMinute)).orElse(List.of()));
  }

  private synchronized void note(StepId file, boolean isWhole, boolean isSettled) {
    unchecked.remove(file);
    if (isSettled) {
      owed.remove(file);
    }
    if (isWhole) {
      lacking.remove(file);
    } else {
      lacking.add(file);
    }
  }

  private interface Receiver {
    void take(List<StoredStep> steps) throws IOException;
  }

  /**
   * Takes out of the list what the peers had, and adds to the set the minutes that prove to be
   * lost. Returns false if a peer that gave no reply may have one of the rest.
   */
  private boolean copy(List<StepId> wanted, Set<Long> lost, Receiver receiver) throws IOException {
    boolean haveAllReplied = true;
    for (Peer peer : wanted.isEmpty() ? List.<Peer>of() : peers.get()) {
      haveAllReplied &= copy(wanted, lost, peer, receiver);
    }
    if (haveAllReplied) {
      lost.addAll(minutesOf(wanted));
    }
    return lost.containsAll(minutesOf(wanted));
  }

  private static List<Long> minutesOf(List<StepId> steps) {
    return steps.stream().map(StepId::getMinute).toList();
  }

  private boolean copy(List<StepId> wanted, Set<Long> lost, Peer peer, Receiver receiver)
      throws IOException {
    while (!wanted.isEmpty()) {
      HistoryPage.Builder request = HistoryPage.newBuilder();
      wanted.forEach(step -> request.addSteps(StoredStep.newBuilder().setId(step)));
      HistoryPage reply;
      try {
        reply = HistoryPage.parseFrom(peer.ask(request.build().toByteArray()));
      } catch (IOException unreachable) {
        return false;
      }
      List<StoredStep> given = reply.getStepsList();
      lost.addAll(reply.getLostMinutesList());
      receiver.take(given);
      if (!wanted.removeAll(given.stream().map(StoredStep::getId).toList())) {
        break;
      }
    }
    return true;
  }

  /**
   * The reply to another coordinator, which asks for steps of one file, or whether any steps are
   * written. Reads the disk.
   */
  public byte[] answer(byte[] request) {
    try {
      HistoryPage asked = HistoryPage.parseFrom(request);
      List<StoredStep> wanted = asked.getStepsList();
      if (asked.getPurpose() == HistoryPage.Purpose.WRITTEN) {
        return files.hasWritten(wanted.stream().map(StoredStep::getId).toList())
            ? asked.toBuilder().clearSteps().build().toByteArray()
            : new byte[0];
      }
      StepId file = StepFiles.fileOf(wanted.getFirst().getId());
      Map<Long, ByteString> present = files.read(file);
      HistoryPage.Builder reply = HistoryPage.newBuilder().addAllLostMinutes(files.lostIn(file));
      int bytes = 0;
      for (StoredStep step : wanted) {
        ByteString content = present.get(step.getId().getMinute());
        if (content != null && bytes < PAGE_BYTES) {
          reply.addSteps(step.toBuilder().setContent(content));
          bytes += content.size();
        }
      }
      return reply.build().toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
