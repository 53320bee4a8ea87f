package org.highwater.coordinator.route;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.highwater.coordinator.route.Listing.Target;
import org.highwater.coordinator.route.SpreadFloods.Part;
import org.highwater.core.answer.Answer;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.route.KeyTraffic;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.highwater.state.message.RouteReport;
import org.highwater.state.model.StoredQuery;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one rule's firing keys may be dropped without approval, and says why the others
 * may not. It reads answers, and never another rule's alerts or a clock.
 *
 * <p>A key wider than a host is <em>proved</em> by an epoch if {@link SpreadFloods} finds it there
 * and in as many epochs before as the rule's {@code for} asks. Only answers that lack no awaited
 * switch count, together with those of the owner's other queries over the same reports.
 *
 * <ul>
 *   <li>Only the newest epoch that can be judged gives a first proof, and none in which the rule
 *       was paused. So no change of rules gives the past another meaning.
 *   <li>While the key is listed, a narrower rule that has gone still counts, and so does the last
 *       answer of its query while that is kept and has no successor.
 *   <li>A proof lasts for a hold-down once the key is listed without one, for whatever reason, and
 *       for a minute at most unless a peer was sent the route.
 * </ul>
 *
 * <p>journal/evidence-for-wide-routes.md has the options.
 */
public final class RouteEvidence {
  /** The rule's own answers, as far as it has read them. */
  public interface OwnAnswers {
    long newestEpoch();

    /** -1 if the epoch has no answer. */
    int latestRevision(long epoch);

    /** Whether that revision lacks no awaited switch. */
    boolean isComplete(long epoch);
  }

  /** Any query's published answers. */
  public interface Published {
    /** Null if it is not kept. */
    @Nullable Answer answer(long query, long epoch, long revision);

    /** -1 if the epoch has no answer. */
    int latestRevision(long query, long epoch);

    /** Those that are not forgotten. */
    List<StoredQuery> queriesOf(String owner);
  }

  /** Older evidence begins no route. It is a minute, the default hold-down. */
  private static final int RECENT_EPOCHS = 12;

  static final String NO_QUERY =
      "it may be one host's flood: its owner has no query for single addresses with the same"
          + " filter, measure and window, and one threshold";
  static final String INCOMPLETE =
      "it may be one host's flood: the answers that would tell lack a switch or a part of the"
          + " window, or have yet to come";
  static final String NOT_SPREAD =
      "it may be a flood on a part of it: it does not pass its threshold without its hosts and"
          + " narrower routes";
  static final String TOO_BRIEF =
      "its own flood has not lasted as long as its rule asks, or as a narrower rule's window";
  static final String PAUSED = "its rule is paused, or was when the newest answers were counted";

  /** Which revision of each query's answer a finding rests on. */
  private record Basis(
      int revision,
      boolean isComplete,
      Map<Long, Integer> hosts,
      Map<Long, Integer> narrower,
      Map<Long, Integer> unlike) {}

  /**
   * What one epoch shows.
   *
   * @param shown the listed hosts, and the prefixes that pass without theirs
   * @param refuted the other prefixes, as far as there were answers to judge them by
   */
  private record Finding(Basis basis, Set<Target> listed, Set<Target> shown, Set<Target> refuted) {
    Finding {
      listed = Set.copyOf(listed);
      shown = Set.copyOf(shown);
      refuted = Set.copyOf(refuted);
    }
  }

  /** By remembered queries, and epoch. Saves parsing answers again, and changes no verdict. */
  private final Map<Set<Long>, NavigableMap<Long, Finding>> findingsByMemory = new HashMap<>();

  /**
   * Returns {@code after} with a verdict in each firing track that needs one.
   *
   * @param before the progress that was judged last
   */
  public AlertProgress judge(
      AlertRule rule,
      StoredQuery stored,
      AlertProgress before,
      AlertProgress after,
      ClusterState state,
      OwnAnswers own,
      Published published) {
    if (Listing.destinationOf(stored.newest().query()).isEmpty()) {
      return after;
    }
    Map<String, AlertTrack> earlier =
        before.getTracksList().stream()
            .filter(RouteEvidence::isNoted)
            .collect(Collectors.toMap(AlertTrack::getKey, track -> track));
    AlertProgress.Builder judged = after.toBuilder();
    Map<Set<Long>, Judgement> judgements = new HashMap<>();
    for (int i = 0; i < after.getTracksCount(); i++) {
      AlertTrack track = after.getTracks(i);
      if (needsProof(rule, stored, track)) {
        AlertTrack last = earlier.getOrDefault(track.getKey(), AlertTrack.getDefaultInstance());
        Judgement judgement =
            judgements.computeIfAbsent(
                Set.copyOf(last.getNarrowerQueriesList()),
                remembered -> new Judgement(rule, stored, remembered, state, own, published));
        boolean isSame =
            last.getSinceEpoch() == track.getSinceEpoch()
                && last.getTraffic().equals(track.getTraffic());
        AlertTrack verdict = isSame ? last : AlertTrack.getDefaultInstance();
        boolean hasStood =
            RouteWatch.wasSent(after, state.alerts().progressOf(rule), track.getKey());
        judged.setTracks(
            i,
            track.getFiring()
                ? judgement.on(track, verdict, hasStood)
                : judgement.remembering(track).build());
      } else if (isNoted(track)) {
        judged.setTracks(i, withoutVerdict(track));
      }
    }
    findingsByMemory.keySet().retainAll(judgements.keySet());
    return judged.build();
  }

  /** By key, the tracks that have a verdict. */
  public static Map<String, AlertTrack> judgedIn(AlertProgress progress) {
    return progress.getTracksList().stream()
        .filter(RouteEvidence::isJudged)
        .collect(Collectors.toMap(AlertTrack::getKey, track -> track));
  }

  private static AlertTrack.Builder withoutVerdict(AlertTrack track) {
    return track.toBuilder()
        .clearProvedEpoch()
        .clearUnproved()
        .clearRefutedSince()
        .clearNarrowerQueries();
  }

  private static boolean isJudged(AlertTrack track) {
    return track.getProvedEpoch() != 0 || !track.getUnproved().isEmpty();
  }

  /** A track remembers narrower queries from its first listing, before it fires. */
  private static boolean isNoted(AlertTrack track) {
    return isJudged(track) || track.getNarrowerQueriesCount() > 0;
  }

  /** Whether a key has been proved since, or has a route that it is no longer allowed. */
  public static boolean changesRoutes(AlertProgress before, AlertProgress after) {
    Map<String, AlertTrack> earlier = judgedIn(before);
    for (AlertTrack track : judgedIn(after).values()) {
      AlertTrack last = earlier.get(track.getKey());
      boolean isProved = track.getProvedEpoch() != 0;
      if (last != null
          && isProved != (last.getProvedEpoch() != 0)
          && (isProved || hasRoute(after, track.getKey()))) {
        return true;
      }
    }
    return false;
  }

  /** A range's host can fire on the run of a prefix around it, which shows nothing of the host. */
  private static boolean needsProof(AlertRule rule, StoredQuery stored, AlertTrack track) {
    if (track.getKind() != AlertTrack.Kind.KEY) {
      return false;
    }
    Query query = stored.at(track.getListedEpoch()).query();
    List<Prefix> dropped =
        KeyTraffic.countedIn(Target.of(query, partsOf(track)).prefix(), query.filter().dstIp());
    return dropped.size() != 1
        || !Listing.isHost(dropped.getFirst())
        || (query.isRange() && rule.getForEpochs() > 1);
  }

  /** Tracks that version 0.1.0 saved have only the joined key. */
  private static List<String> partsOf(AlertTrack track) {
    return track.getKeyPartsCount() > 0
        ? track.getKeyPartsList()
        : List.of(track.getKey().split(" "));
  }

  /** Whether the key's route stood at the destination's last word, or would have in a dry run. */
  private static boolean hasRoute(AlertProgress progress, String key) {
    RouteReport report = progress.getRoutesMap().get(key);
    return report != null
        && report.getState() != RouteReport.State.AWAITING_APPROVAL
        && report.getState() != RouteReport.State.WITHDRAWN;
  }

  /** The verdicts at one moment, on the tracks that remember the same narrower queries. */
  private final class Judgement {
    private final AlertRule rule;
    private final StoredQuery stored;
    private final OwnAnswers own;
    private final Published published;
    private final List<StoredQuery> forHosts;
    private final List<StoredQuery> forNarrowerRoutes;
    private final Set<Long> withRoutes;
    private final NavigableMap<Long, Finding> findings;
    private final Map<Long, @Nullable Finding> current = new HashMap<>();
    private final long newestEpoch;
    private final long completeEpoch;
    private final long oldestEpoch;

    Judgement(
        AlertRule rule,
        StoredQuery stored,
        Set<Long> remembered,
        ClusterState state,
        OwnAnswers own,
        Published published) {
      this.rule = rule;
      this.stored = stored;
      this.own = own;
      this.published = published;
      List<StoredQuery> others =
          published.queriesOf(rule.getOwner()).stream()
              .filter(other -> other.number() != stored.number())
              .toList();
      forHosts = others.stream().filter(other -> listsHosts(other.newest().query())).toList();
      withRoutes =
          state.alerts().rules().stream()
              .filter(other -> other.getOnKeys() && other.getOwner().equals(rule.getOwner()))
              .filter(other -> other.getDestination().equals(rule.getDestination()))
              .map(AlertRule::getQuery)
              .collect(Collectors.toSet());
      findings = findingsByMemory.computeIfAbsent(remembered, _ -> new TreeMap<>());
      forNarrowerRoutes =
          others.stream()
              .filter(
                  other ->
                      withRoutes.contains(other.number()) || remembered.contains(other.number()))
              .filter(other -> listsNarrowerPrefixes(other.newest().query()))
              .toList();
      newestEpoch = own.newestEpoch();
      // With a router that exports flows, the newest evidence is as old as its delay.
      long epoch = newestEpoch;
      while (epoch > newestEpoch - Epochs.MAX_REVISABLE_EPOCHS && !own.isComplete(epoch)) {
        epoch--;
      }
      completeEpoch = epoch;
      oldestEpoch = Math.max(rule.getFirstEpoch(), completeEpoch - RECENT_EPOCHS + 1);
      int longestWindow =
          forNarrowerRoutes.stream()
              .mapToInt(other -> other.newest().query().windowEpochs())
              .max()
              .orElse(0);
      findings.headMap(oldestEpoch - Math.max(rule.getForEpochs(), longestWindow)).clear();
    }

    private static boolean listsHosts(Query query) {
      return listsHosts(query, false) || listsHosts(query, true);
    }

    private static boolean listsHosts(Query query, boolean v6) {
      return Listing.destinationOf(query)
          .filter(part -> part.longest(v6) == Listing.hostLength(v6))
          .isPresent();
    }

    private boolean listsNarrowerPrefixes(Query other) {
      var wide = Listing.destinationOf(stored.newest().query()).orElseThrow();
      return Listing.destinationOf(other).stream()
          .anyMatch(
              part ->
                  List.of(false, true).stream()
                      .anyMatch(
                          v6 ->
                              part.shortest(v6) < Listing.hostLength(v6)
                                  && part.longest(v6) > wide.shortest(v6)));
    }

    /**
     * @param last has the last verdict on the same alert and traffic, if there was one
     */
    AlertTrack on(AlertTrack track, AlertTrack last, boolean hasStood) {
      Query query = stored.at(track.getListedEpoch()).query();
      Target target = Target.of(query, partsOf(track));
      LongFunction<@Nullable Finding> findingAt =
          epoch -> stored.at(epoch).query().filter().equals(query.filter()) ? at(epoch) : null;
      long proved = last.getProvedEpoch();
      long refuted = 0;
      boolean isShown = false;
      boolean mayBegin = true;
      long firstEpoch = Math.max(oldestEpoch, track.getSinceEpoch());
      for (long epoch = newestEpoch; epoch >= firstEpoch && epoch > proved; epoch--) {
        Finding finding = findingAt.apply(epoch);
        if (finding == null) {
          continue;
        }
        if (finding.shown().contains(target)) {
          isShown |= refuted == 0;
          boolean counts =
              (proved != 0 && hasStood)
                  || (mayBegin && !wasPausedBefore(epoch) && haveBegun(target, query, epoch));
          proved = counts && hasLasted(target, query, epoch, findingAt) ? epoch : proved;
        } else if (finding.refuted().contains(target)) {
          refuted = Math.max(refuted, epoch);
          mayBegin = false;
        } else if (!finding.listed().contains(target)) {
          mayBegin &= !finding.basis().isComplete();
        } else if (proved != 0 && epoch < completeEpoch && finding.basis().isComplete()) {
          // The answers that could have renewed its proof are overdue, or will never come.
          refuted = Math.max(refuted, epoch);
        }
      }
      boolean isRefuted =
          refuted > proved || (last.getRefutedSince() && proved == last.getProvedEpoch());
      // The newest epoch may yet prove it, once the hosts' answer is in.
      long unprovedThrough = isRefuted ? Math.max(refuted, completeEpoch - 1) : proved;
      boolean holds =
          unprovedThrough < proved + rule.getHoldDownEpochs()
              && (hasStood || proved >= oldestEpoch);
      AlertTrack.Builder judged = remembering(track);
      if (proved != 0 && holds) {
        return judged.setProvedEpoch(proved).setRefutedSince(isRefuted).build();
      } else if (isShown) {
        return judged.setUnproved(wasPausedBefore(completeEpoch) ? PAUSED : TOO_BRIEF).build();
      } else if ((isRefuted && canBeProved(target, query))
          || (last.getUnproved().equals(NOT_SPREAD) && track.getAbsentEpochs() > 0)) {
        return judged.setUnproved(NOT_SPREAD).build();
      }
      return judged.setUnproved(canBeProved(target, query) ? INCOMPLETE : NO_QUERY).build();
    }

    /** Whether the run of epochs that would end with this one began in a pause. */
    private boolean wasPausedBefore(long epoch) {
      return epoch - rule.getForEpochs() + 1 < rule.getRaisesFromEpoch();
    }

    /** The track with no verdict, and with the narrower queries that count for its next. */
    AlertTrack.Builder remembering(AlertTrack track) {
      return withoutVerdict(track)
          .addAllNarrowerQueries(
              forNarrowerRoutes.stream()
                  .map(StoredQuery::number)
                  .filter(number -> withRoutes.contains(number) || track.getAbsentEpochs() == 0)
                  .toList());
    }

    private boolean canBeProved(Target target, Query query) {
      boolean v6 = target.prefix().v6();
      return Listing.isHost(target.prefix())
          || SpreadFloods.boundsItsOwnHosts(query, target.prefix())
          || forHosts.stream()
              .filter(StoredQuery::isStanding)
              .map(other -> other.newest().query())
              .anyMatch(
                  other ->
                      listsHosts(other, v6)
                          && other.threshold().byLabel() == null
                          && Listing.countsPartsOf(other, query));
    }

    private boolean hasLasted(
        Target target, Query query, long untilEpoch, LongFunction<@Nullable Finding> findingAt) {
      long firstEpoch = untilEpoch - epochsToLast(target, query, untilEpoch) + 1;
      for (long epoch = untilEpoch - 1; epoch >= firstEpoch; epoch--) {
        Finding finding = epoch < rule.getFirstEpoch() ? null : findingAt.apply(epoch);
        if (finding == null || !goesOn(target, query, finding.shown())) {
          return false;
        }
      }
      return true;
    }

    /** A narrower rule with a longer window can claim a flood only once that has filled it. */
    private int epochsToLast(Target target, Query query, long epoch) {
      return claimantsOf(target, query, epoch)
          .filter(other -> other.isActiveIn(epoch))
          .mapToInt(other -> other.query().windowEpochs() - query.windowEpochs() + 1)
          .reduce(rule.getForEpochs(), Math::max);
    }

    /** Nor can one claim it before its query's first epoch. */
    private boolean haveBegun(Target target, Query query, long epoch) {
      return claimantsOf(target, query, epoch).allMatch(other -> other.firstEpoch() <= epoch);
    }

    /** The narrower queries that could list a part of the target's traffic. */
    private Stream<PlannedQuery> claimantsOf(Target target, Query query, long epoch) {
      Prefix prefix = target.prefix();
      return forNarrowerRoutes.stream()
          .map(other -> other.at(epoch))
          .filter(other -> mayShareTraffic(other.query(), query))
          .filter(other -> !KeyTraffic.countedIn(prefix, other.query().filter().dstIp()).isEmpty())
          .filter(
              other ->
                  Listing.destinationOf(other.query()).orElseThrow().longest(prefix.v6())
                      > prefix.length());
    }

    private static boolean mayShareTraffic(Query one, Query other) {
      return one.measure().equals(other.measure()) && !one.filter().excludes(other.filter());
    }

    /** A steady carpet moves between a range's lengths, so any part of its parent counts. */
    private static boolean goesOn(Target target, Query query, Set<Target> shown) {
      Prefix prefix = target.prefix();
      if (shown.contains(target) || !query.isRange() || Listing.isHost(prefix)) {
        return shown.contains(target);
      }
      Prefix parent = prefix.withLength(Math.max(0, prefix.length() - 1));
      return shown.stream()
          .map(Target::prefix)
          .anyMatch(
              other -> !Listing.isHost(other) && (other.covers(prefix) || parent.covers(other)));
    }

    /** Null unless the epoch has an answer. */
    private @Nullable Finding at(long epoch) {
      if (!current.containsKey(epoch)) {
        current.put(epoch, find(epoch));
      }
      return current.get(epoch);
    }

    private @Nullable Finding find(long epoch) {
      int revision = own.latestRevision(epoch);
      if (revision < 0) {
        return null;
      }
      Query query = stored.at(epoch).query();
      Predicate<Query> isAlike = other -> Listing.countsPartsOf(other, query);
      Basis basis =
          own.isComplete(epoch)
              ? new Basis(
                  revision,
                  true,
                  revisionsOf(forHosts, epoch, isAlike),
                  revisionsOf(forNarrowerRoutes, epoch, isAlike),
                  unlikeOrEnded(epoch, query))
              : new Basis(revision, false, Map.of(), Map.of(), Map.of());
      Finding known = findings.get(epoch);
      if (known != null && known.basis().equals(basis)) {
        return known;
      }
      Listing wide = listing(stored, epoch, revision);
      if (wide == null) {
        return null;
      }
      Finding finding = findingOf(wide, basis);
      findings.put(epoch, finding);
      return finding;
    }

    private Map<Long, Integer> unlikeOrEnded(long epoch, Query wide) {
      Map<Long, Integer> revisions = new HashMap<>();
      for (StoredQuery other : forNarrowerRoutes) {
        long last = Math.min(epoch, other.planned().lastEpoch());
        Query query = other.at(last).query();
        if (other.at(last).isActiveIn(last)
            && mayShareTraffic(query, wide)
            && (last < epoch
                ? !hasSuccessor(query, epoch, wide)
                : !Listing.countsPartsOf(query, wide))) {
          revisions.put(other.number(), published.latestRevision(other.number(), last));
        }
      }
      return revisions;
    }

    /** Whether a narrower query has a whole window that shows what the ended one's keys get now. */
    private boolean hasSuccessor(Query ended, long epoch, Query wide) {
      for (StoredQuery other : forNarrowerRoutes) {
        Query query = other.at(epoch).query();
        if (other.at(epoch).isActiveIn(epoch)
            && other.at(epoch - query.windowEpochs() + 1).firstEpoch()
                <= epoch - query.windowEpochs() + 1
            && Listing.destinationOf(query).equals(Listing.destinationOf(ended))
            && (Listing.countsPartsOf(query, ended) || Listing.countsPartsOf(query, wide))) {
          return true;
        }
      }
      return false;
    }

    private Finding findingOf(Listing wide, Basis basis) {
      Set<Target> shown = new HashSet<>();
      Set<Target> refuted = new HashSet<>();
      Set<Target> listed =
          wide.answer().keys().stream().map(wide::targetOf).collect(Collectors.toSet());
      listed.stream().filter(target -> Listing.isHost(target.prefix())).forEach(shown::add);
      if (!basis.isComplete() || listed.size() == shown.size()) {
        return new Finding(basis, listed, shown, refuted);
      }
      List<Listing> hosts = overSameReports(wide, forHosts, basis.hosts());
      List<Listing> narrower = overSameReports(wide, forNarrowerRoutes, basis.narrower());
      List<Part> countedOtherwise = floodsOfUnlikeRules(wide, basis.unlike().keySet());
      if (narrower.size() == basis.narrower().size() && countedOtherwise != null) {
        // An answer that has yet to come may be the one that proves it.
        boolean hasAll = hosts.size() == basis.hosts().size();
        shown.addAll(
            SpreadFloods.in(wide, hosts, narrower, countedOtherwise, windowBefore(wide), hasAll));
        for (Target target : listed) {
          boolean v6 = target.prefix().v6();
          if (hasAll
              && !shown.contains(target)
              && (SpreadFloods.boundsItsOwnHosts(wide.query(), target.prefix())
                  || hosts.stream()
                      .filter(one -> Double.isFinite(one.unlistedUpper()))
                      .anyMatch(one -> listsHosts(one.query(), v6)))) {
            refuted.add(target);
          }
        }
      }
      return new Finding(basis, listed, shown, refuted);
    }

    /**
     * What narrower rules with another window, filter or key drop, by as many of their answers as
     * cover the wide one's window. Null while one of those is awaited. A query that has ended
     * counts with its last answers, unless a successor shows whether their floods are over.
     */
    private @Nullable List<Part> floodsOfUnlikeRules(Listing wide, Set<Long> queries) {
      List<Part> floods = new ArrayList<>();
      for (StoredQuery other : forNarrowerRoutes) {
        long epoch = Math.min(wide.answer().epoch(), other.planned().lastEpoch());
        boolean hasEnded = epoch < wide.answer().epoch();
        long firstEpoch = epoch - wide.answer().coveredEpochs() + 1;
        while (queries.contains(other.number())
            && epoch >= firstEpoch
            && other.at(epoch).isActiveIn(epoch)) {
          int revision = published.latestRevision(other.number(), epoch);
          Listing part = revision < 0 ? null : listing(other, epoch, revision);
          if (part == null && hasEnded) {
            break;
          } else if (part == null || !(hasEnded || part.countsLastEpochAs(wide))) {
            return null;
          }
          floods.addAll(floodsIn(part));
          epoch = part.answer().windowStartEpoch() - 1;
        }
      }
      return floods;
    }

    /** The answers of the window before, oldest first. Only a range needs them. */
    private List<Listing> windowBefore(Listing wide) {
      List<Listing> listings = new ArrayList<>();
      long last = wide.answer().epoch() - 1;
      long first = last - wide.query().windowEpochs() + 1;
      for (long epoch = first; wide.query().isRange() && epoch <= last; epoch++) {
        int revision = published.latestRevision(stored.number(), epoch);
        Listing listing = revision < 0 ? null : listing(stored, epoch, revision);
        if (listing != null) {
          listings.add(listing);
        }
      }
      return listings;
    }

    /** Without the answers for its hosts, any listed prefix may be a carpet. */
    private List<Part> floodsIn(Listing listing) {
      if (listing.answer().keys().isEmpty()) {
        return List.of();
      }
      Map<Long, Integer> revisions =
          revisionsOf(
              forHosts,
              listing.answer().epoch(),
              other -> Listing.countsPartsOf(other, listing.query()));
      List<Listing> hosts = overSameReports(listing, forHosts, revisions);
      return hosts.isEmpty() || hosts.size() < revisions.size()
          ? SpreadFloods.partsOf(listing)
          : SpreadFloods.provedIn(listing, hosts);
    }

    /** By query, of those that are wanted as they are in that epoch. */
    private Map<Long, Integer> revisionsOf(
        List<StoredQuery> queries, long epoch, Predicate<Query> isWanted) {
      return queries.stream()
          .filter(other -> other.at(epoch).isActiveIn(epoch))
          .filter(other -> isWanted.test(other.at(epoch).query()))
          .map(StoredQuery::number)
          .collect(
              Collectors.toMap(
                  number -> number, number -> published.latestRevision(number, epoch)));
    }

    private List<Listing> overSameReports(
        Listing wide, List<StoredQuery> queries, Map<Long, Integer> revisions) {
      List<Listing> listings = new ArrayList<>();
      for (StoredQuery other : queries) {
        int revision = Objects.requireNonNullElse(revisions.get(other.number()), -1);
        Listing listing = revision < 0 ? null : listing(other, wide.answer().epoch(), revision);
        if (listing != null && listing.countsAllOf(wide)) {
          listings.add(listing);
        }
      }
      return listings;
    }

    private @Nullable Listing listing(StoredQuery query, long epoch, int revision) {
      Answer answer = published.answer(query.number(), epoch, revision);
      return answer == null ? null : new Listing(query.at(epoch).query(), answer);
    }
  }
}
