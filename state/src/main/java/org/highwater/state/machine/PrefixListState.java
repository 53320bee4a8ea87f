package org.highwater.state.machine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.core.list.ListLimits;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Epochs;
import org.highwater.state.message.LateStart;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.Outcome.Code;
import org.highwater.state.message.SavedList;
import org.highwater.state.message.Token;
import org.highwater.state.model.StoredList;

/**
 * The prefix lists. A change adds a version, which is pending until the switches have its content,
 * and then takes effect at the start of an epoch. The version before stays until no answer by it
 * can change. The {@link QueryState} owns this object, since lists are part of the plan. Any thread
 * may call the public methods.
 */
public final class PrefixListState {

  /**
   * For an owner with a quota, so that one cannot take every list that there can be. Chosen by
   * hand.
   */
  private static final int MAX_LISTS_PER_OWNER = 8;

  /** More than an hour of them, if every list changed in every epoch and always began late. */
  private static final int MAX_LATE_STARTS = 20_000;

  /** Of each list, so that one which changes in every epoch displaces no other. */
  private static final int MAX_SUPERSEDED = 16;

  /**
   * When a change is made, and to how large a cluster.
   *
   * @param earliestEpoch the first that has surely not begun
   * @param noticeEndMs when every switch will have heard of a plan made now
   * @param awaitsSwitches false for a command of a release that fixed the first epoch at once
   */
  record Circumstances(
      long nowMs,
      long earliestEpoch,
      long noticeEndMs,
      int switches,
      int coordinators,
      boolean awaitsSwitches,
      int mostBytesHeld) {}

  /** By rising id. Replaced at each change. */
  private volatile List<StoredList> versions;

  /** Oldest first. Replaced at each change. */
  private volatile List<LateStart> lateStarts;

  /** The last versions to have left the plan, in that order. Replaced at each change. */
  private volatile List<StoredList> superseded;

  PrefixListState(List<SavedList> saved, List<SavedList> superseded, List<LateStart> lateStarts) {
    this.superseded = superseded.stream().map(StoredList::load).toList();
    versions = saved.stream().map(StoredList::load).toList();
    this.lateStarts = List.copyOf(lateStarts);
  }

  /** A copy that later changes of the original do not reach. */
  PrefixListState(PrefixListState original) {
    superseded = original.superseded;
    versions = original.versions;
    lateStarts = original.lateStarts;
  }

  /**
   * The first epoch that a saved version got, even if it has been forgotten since. Empty while it
   * is pending. One that was replaced while it was pending waits for its successor.
   *
   * @param plan one that was made when the version was saved, or later
   */
  public Optional<Long> firstEpochOf(SavedList saved, Plan plan) {
    if (saved.getFirstEpoch() < ListVersion.PENDING) {
      return Optional.of(saved.getFirstEpoch());
    }
    Optional<ListVersion> kept =
        plan.lists().stream()
            .filter(list -> list.name().equals(saved.getName()) && list.id() >= saved.getId())
            .findFirst();
    if (kept.filter(ListVersion::isPending).isPresent()) {
      return Optional.empty();
    }
    return lateStarts.stream()
        .filter(late -> late.getName().equals(saved.getName()))
        .filter(late -> late.getAfterId() < saved.getId() && saved.getId() <= late.getId())
        .map(late -> Math.max(late.getFirstEpoch(), saved.getEarliestEpoch()))
        .findFirst()
        .or(() -> kept.filter(list -> list.id() == saved.getId()).map(ListVersion::firstEpoch))
        .or(() -> Optional.of(saved.getEarliestEpoch()));
  }

  /** The newest version of each list, by name. */
  public List<StoredList> all() {
    return versions.stream()
        .filter(list -> list.version().isStanding())
        .sorted(Comparator.comparing(list -> list.version().name()))
        .toList();
  }

  /** Its newest version. */
  public Optional<StoredList> find(String name) {
    return all().stream().filter(list -> list.version().name().equals(name)).findAny();
  }

  /** The newest version of that one's list whose first epoch is fixed. */
  public StoredList settled(StoredList newest) {
    return newest.version().isPending()
        ? versions.stream()
            .filter(list -> list.version().name().equals(newest.version().name()))
            .filter(list -> !list.version().isPending())
            .reduce((older, newer) -> newer)
            .orElse(newest)
        : newest;
  }

  private List<ListVersion> planned() {
    return versions.stream().map(StoredList::version).toList();
  }

  /**
   * The versions for the plan, each with its former limits.
   *
   * @param windowed the columns by which windows judge labels, each with the first epoch of the
   *     oldest such query
   * @param takenUp as in {@link ListVersion#after}
   */
  List<ListVersion> planned(
      Map<ListColumn, Map<Long, Long>> windowed, SortedMap<Long, Long> takenUp) {
    return planned().stream()
        .map(
            list ->
                list.after(
                    list.predecessorsAmong(
                        Stream.concat(superseded.stream(), versions.stream())
                            .map(StoredList::version)),
                    windowed.entrySet().stream()
                        .filter(use -> use.getKey().list().equals(list.name()))
                        .collect(
                            Collectors.toMap(
                                use -> use.getKey().column(),
                                Map.Entry::getValue,
                                PrefixListState::together,
                                TreeMap::new)),
                    takenUp))
        .toList();
  }

  /** One column may be used for sources and for destinations. */
  private static Map<Long, Long> together(Map<Long, Long> some, Map<Long, Long> others) {
    Map<Long, Long> all = new TreeMap<>(some);
    others.forEach((query, firstEpoch) -> all.merge(query, firstEpoch, Math::min));
    return all;
  }

  /**
   * Returns whether anything changed, which it does not if the list has this content already.
   *
   * @param id for the new version
   */
  boolean put(SavedList request, Token token, long id, Circumstances when) {
    String name = request.getName();
    PrefixList content = PrefixList.decode(request.getContent().toByteArray());
    Optional<StoredList> standing = find(name);
    standing.ifPresent(list -> requireOwner(list, token));
    if (standing.isPresent() && standing.get().has(content)) {
      return false;
    }
    int bytes = request.getContent().size();
    long earliestEpoch = firstEpoch(name, bytes, when);
    // A new list has no standing query that it could cost a switch.
    long firstEpoch =
        earliestEpoch + (when.awaitsSwitches() && standing.isPresent() ? ListVersion.PENDING : 0);
    int number = 1 + versionsOf(name).mapToInt(ListVersion::number).max().orElse(0);
    String owner = standing.map(StoredList::owner).orElse(token.getOwner());
    List<StoredList> next = endingWith(name, firstEpoch - 1);
    next.add(
        new StoredList(
            new ListVersion(id, name, number, firstEpoch, PlannedQuery.STANDING, bytes, content),
            owner,
            when.nowMs(),
            earliestEpoch));
    requireQuota(name, token);
    requireWithinLimits(
        next.stream().map(StoredList::version).toList(),
        Epochs.at(when.nowMs()),
        when.mostBytesHeld());
    versions = List.copyOf(next);
    return true;
  }

  /** Versions that have yet to take effect are still being sent, and go first. */
  private long firstEpoch(String name, int bytes, Circumstances when) {
    long queuedBytes =
        planned().stream()
            .filter(list -> Epochs.startMs(list.firstEpoch()) > when.nowMs())
            .mapToLong(ListVersion::bytes)
            .sum();
    long sentMs =
        when.noticeEndMs()
            + ListLimits.sendingMs(queuedBytes + bytes, when.switches(), when.coordinators());
    long afterOthers =
        versionsOf(name)
            .filter(list -> !list.isPending())
            .mapToLong(
                list ->
                    list.lastEpoch() >= ListVersion.PENDING - 1
                        ? list.firstEpoch()
                        : list.lastEpoch() + 1)
            .max()
            .orElse(0);
    return Math.max(Math.max(Epochs.at(sentMs - 1) + 1, when.earliestEpoch()), afterOthers);
  }

  /** The pending versions whose contents the switches have. */
  List<StoredList> deliveredBy(long listsVersion) {
    return versions.stream()
        .filter(list -> list.version().isPending() && list.version().id() <= listsVersion)
        .toList();
  }

  /** Has the oldest pending version of a list take effect. Later ones go on waiting. */
  void start(StoredList pending, long firstEpoch) {
    if (firstEpoch != pending.earliestEpoch()) {
      noteLateStart(pending.version(), firstEpoch);
    }
    List<StoredList> next = endingWith(pending.version().name(), firstEpoch - 1);
    // A switch may have heard that a version begins, and not that this one displaces it.
    Stream<StoredList> displaced =
        versions.stream()
            .filter(list -> list.version().name().equals(pending.version().name()))
            .filter(
                list -> !list.version().isPending() && list.version().firstEpoch() >= firstEpoch);
    superseded = Stream.concat(superseded.stream(), displaced).toList();
    next.add(pending.with(pending.version().startingWith(firstEpoch)));
    versions.stream()
        .filter(list -> list.version().name().equals(pending.version().name()))
        .filter(list -> list.version().id() > pending.version().id())
        .forEach(next::add);
    next.sort(Comparator.comparingLong(list -> list.version().id()));
    versions = List.copyOf(next);
  }

  /**
   * Has each list's newest version take effect with this epoch, or as soon after as it is
   * delivered, if it was saved after the given time and would begin later. Returns whether any did.
   */
  boolean bringForward(long epoch, long savedAfterMs) {
    boolean moved = false;
    for (StoredList newest : all()) {
      ListVersion version = newest.version();
      long waiting = version.isPending() ? ListVersion.PENDING : 0;
      if (newest.savedAtMs() > savedAfterMs && version.firstEpoch() - waiting > epoch) {
        // The one in force until a pending version arrives may have been put as far ahead.
        Optional<StoredList> before =
            versions.stream()
                .filter(list -> list.version().name().equals(version.name()))
                .filter(list -> version.isPending() && !list.version().isPending())
                .reduce((older, newer) -> newer)
                .filter(list -> list.version().firstEpoch() > epoch);
        before.ifPresent(list -> replaceFrom(list, epoch, epoch));
        replaceFrom(newest, epoch + waiting, epoch);
        moved = true;
      }
    }
    return moved;
  }

  private void replaceFrom(StoredList list, long firstEpoch, long earliestEpoch) {
    List<StoredList> next = endingWith(list.version().name(), firstEpoch - 1);
    next.add(
        new StoredList(
            list.version().startingWith(firstEpoch),
            list.owner(),
            list.savedAtMs(),
            earliestEpoch));
    next.sort(Comparator.comparingLong(one -> one.version().id()));
    versions = List.copyOf(next);
  }

  private void noteLateStart(ListVersion pending, long firstEpoch) {
    long afterId =
        versionsOf(pending.name())
            .filter(list -> !list.isPending())
            .mapToLong(ListVersion::id)
            .max()
            .orElse(0);
    LateStart late =
        LateStart.newBuilder()
            .setName(pending.name())
            .setAfterId(afterId)
            .setId(pending.id())
            .setFirstEpoch(firstEpoch)
            .build();
    lateStarts =
        Stream.concat(lateStarts.stream(), Stream.of(late))
            .skip(lateStarts.size() < MAX_LATE_STARTS ? 0 : 1)
            .toList();
  }

  List<LateStart> lateStarts() {
    return lateStarts;
  }

  /** The highest id among the versions that a new query will start with; 0 if there is none. */
  long lastIdUsedBy(PlannedQuery query) {
    return planned().stream()
        .filter(list -> !list.isPending() && query.uses(list.name()))
        .mapToLong(ListVersion::id)
        .max()
        .orElse(0);
  }

  /** Whether the owner's quota and the limits on all standing lists leave room for this one. */
  public Outcome roomFor(String name, PrefixList content, Token token) {
    int bytes = content.encoded().remaining();
    Stream<ListVersion> others = planned().stream().filter(list -> !list.name().equals(name));
    ListVersion wanted = new ListVersion(0, name, 1, 0, PlannedQuery.STANDING, bytes, content);
    try {
      requireQuota(name, token);
      requireWithinLimits(Stream.concat(others, Stream.of(wanted)).toList(), 0, Integer.MAX_VALUE);
      return Outcome.newBuilder().setCode(Code.DONE).build();
    } catch (CommandRejectedException e) {
      return e.outcome();
    }
  }

  private void requireQuota(String name, Token token) {
    String owner = token.getOwner();
    if (find(name).isEmpty()
        && !token.getUnlimited()
        && all().stream().filter(list -> list.owner().equals(owner)).count()
            >= MAX_LISTS_PER_OWNER) {
      throw new CommandRejectedException(
          Code.OVER_QUOTA, owner + " has " + MAX_LISTS_PER_OWNER + " prefix lists already");
    }
  }

  private static void requireWithinLimits(List<ListVersion> all, long epoch, int mostBytesHeld) {
    List<ListVersion> standing = all.stream().filter(ListVersion::isStanding).toList();
    requireAtMost(
        standing.size(),
        ListLimits.MAX_LISTS,
        "There would be %,d prefix lists, and a switch can hold %,d. Remove one.");
    requireAtMost(
        standing.stream().mapToLong(list -> requireNonNull(list.content()).size()).sum(),
        ListLimits.MAX_PREFIXES_IN_ALL,
        "The lists would have %,d prefixes in all, and a switch can hold %,d.");
    requireAtMost(
        standing.stream().mapToLong(ListVersion::bytes).sum(),
        ListLimits.MAX_BYTES_IN_ALL,
        "The lists would take %,d bytes, and a switch can hold %,d. Shorten the labels.");
    requireAtMost(
        all.stream().filter(list -> list.lastEpoch() >= epoch).mapToLong(ListVersion::bytes).sum(),
        mostBytesHeld,
        "The lists in force and those waiting to be would take %,d bytes, and a switch can hold %,d. Wait for earlier changes to take effect, or shorten the labels.");
  }

  private static void requireAtMost(long amount, long limit, String sentence) {
    if (amount > limit) {
      throw new CommandRejectedException(
          Code.REFUSED, String.format(Locale.ROOT, sentence, amount, limit));
    }
  }

  /**
   * @param users the plan's queries that use it
   */
  void remove(String name, Token token, List<PlannedQuery> users, long currentEpoch) {
    requireOwner(
        find(name)
            .orElseThrow(
                () -> new CommandRejectedException(Code.NOT_FOUND, "no prefix list " + name)),
        token);
    long lastEpoch = currentEpoch;
    for (PlannedQuery user : users) {
      if (user.lastEpoch() == PlannedQuery.STANDING) {
        throw new CommandRejectedException(
            Code.CONFLICT, QueryIds.of(user.number()) + " uses " + name + ": cancel it first");
      }
      lastEpoch = Math.max(lastEpoch, user.lastEpoch());
    }
    versions = List.copyOf(endingWith(name, lastEpoch));
  }

  /** The epoch from which the list is in force without a break. */
  long inForceFrom(String name) {
    long from =
        find(name)
            .orElseThrow(
                () ->
                    new CommandRejectedException(
                        Code.CONFLICT, "the prefix list " + name + " has been removed"))
            .version()
            .firstEpoch();
    List<ListVersion> oldestFirst = versionsOf(name).toList();
    for (int i = oldestFirst.size() - 2;
        i >= 0 && oldestFirst.get(i).lastEpoch() == from - 1;
        i--) {
      from = oldestFirst.get(i).firstEpoch();
    }
    return from;
  }

  List<StoredList> superseded() {
    return superseded;
  }

  /**
   * Keeps the newest superseded versions of the lists in use, as far as there is room. It always
   * keeps those that a window can reach back to, for the limits of labels that have left.
   *
   * @param windowed the columns by which windows judge labels
   * @param epoch the first whose answer can still change
   */
  void keepSuperseded(Predicate<String> isUsed, Set<ListColumn> windowed, long epoch) {
    List<StoredList> kept = new ArrayList<>();
    long room = ListLimits.MAX_BYTES_IN_ALL;
    for (StoredList list : superseded.reversed()) {
      ListVersion version = list.version();
      long newer =
          kept.stream().filter(other -> other.version().name().equals(version.name())).count();
      boolean isInAWindow =
          version.lastEpoch() > epoch - Query.MAX_WINDOW_EPOCHS
              && version.lastEpoch() < epoch
              && windowed.stream().anyMatch(column -> column.list().equals(version.name()));
      if (isInAWindow
          || (newer < MAX_SUPERSEDED && version.bytes() <= room && isUsed.test(version.name()))) {
        kept.addFirst(list);
        room -= version.bytes();
      }
    }
    superseded = List.copyOf(kept);
  }

  void forgetBefore(long epoch) {
    Stream<StoredList> ended = versions.stream().filter(list -> list.version().lastEpoch() < epoch);
    superseded = Stream.concat(superseded.stream(), ended).toList();
    versions = versions.stream().filter(list -> list.version().lastEpoch() >= epoch).toList();
  }

  /**
   * The newest versions of a backup, in force from this epoch.
   *
   * @throws IllegalArgumentException if one is damaged
   */
  static PrefixListState restored(List<SavedList> saved, long firstEpoch) {
    PrefixListState restored =
        new PrefixListState(
            saved.stream()
                .filter(list -> list.getLastEpoch() == PlannedQuery.STANDING)
                .map(list -> list.toBuilder().setFirstEpoch(firstEpoch).build())
                .toList(),
            List.of(),
            List.of());
    requireWithinLimits(restored.planned(), firstEpoch, ListLimits.MAX_BYTES_HELD);
    restored.planned().forEach(list -> requireNonNull(list.content()).entries());
    restored.planned().forEach(list -> requireNonNull(list.content()).columnNames());
    return restored;
  }

  /** A backup's lists, with this cluster's newest version in place of any of the same name. */
  List<SavedList> laidOver(List<SavedList> backup) {
    return Stream.concat(
            backup.stream().filter(list -> find(list.getName()).isEmpty()),
            all().stream().map(StoredList::save))
        .sorted(Comparator.comparingLong(SavedList::getId))
        .toList();
  }

  void replaceBy(PrefixListState other) {
    versions = other.versions;
    superseded = other.superseded;
  }

  List<SavedList> save() {
    return versions.stream().map(StoredList::save).toList();
  }

  private Stream<ListVersion> versionsOf(String name) {
    return planned().stream().filter(list -> list.name().equals(name));
  }

  /** Every version, with this list's cut off after an epoch. One that is left no epoch goes. */
  private List<StoredList> endingWith(String name, long lastEpoch) {
    List<StoredList> next = new ArrayList<>();
    for (StoredList list : versions) {
      ListVersion version = list.version();
      if (!version.name().equals(name) || version.lastEpoch() <= lastEpoch) {
        next.add(list);
      } else if (version.firstEpoch() <= lastEpoch) {
        next.add(list.with(version.endingWith(lastEpoch)));
      }
    }
    return next;
  }

  private static void requireOwner(StoredList list, Token token) {
    if (!list.mayBeChangedBy(token)) {
      throw new CommandRejectedException(
          Code.FORBIDDEN, list.version().name() + " belongs to " + list.owner());
    }
  }
}
