package org.highwater.aggregation.window;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.AnswerBuilder.Basis;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.aggregation.answer.AnswerBuilder.Wanted;
import org.highwater.aggregation.answer.Contributor;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.aggregation.answer.KeyTable;
import org.highwater.aggregation.answer.ListDoubt;
import org.highwater.aggregation.answer.OutdatedReports;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.bound.PairLevels;
import org.highwater.core.bound.PaneFloor;
import org.highwater.core.flow.Hashing;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.wire.message.Pane;
import org.highwater.wire.message.PaneCounts;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.PooledSeal;
import org.highwater.wire.message.Scan;

/** Makes one epoch's pane from what a merge found. */
public final class Panes {
  private static final PairLevels LEVELS = new PairLevels();

  private Panes() {}

  /**
   * What the merge of one epoch must find for a window: every key above the pane's floor. No switch
   * is left out to tighten the bound, since later windows could not have it back.
   */
  public static Question ask(Wanted wanted, Basis basis, ErrorSummary declared) {
    PlannedQuery planned = wanted.query();
    Query query = planned.query();
    if (query.measure().isDistinct()) {
      // A finer query on the same measurement must not make this one's panes any larger.
      ErrorSummary own =
          basis.devices().isEmpty()
              ? declared
              : declared.startingAt(LEVELS.ample(query, planned.envelope(), 0));
      return AnswerBuilder.askForKeys(
          wanted, basis, own, _ -> PaneFloor.ofDistinctCount(query) + 1);
    }
    int epochs =
        switch (query.threshold()) {
          case Threshold.Absolute _ -> query.windowEpochs();
          case Threshold.Share _ -> 1;
        };
    return AnswerBuilder.askForKeys(
        wanted,
        basis,
        declared,
        threshold -> PaneFloor.ofSum(query, planned.envelope(), threshold / epochs) + 1);
  }

  /** Whether a window would be within its query's epsilon, if each of its epochs were like this. */
  public static boolean wouldBeOk(Wanted wanted, Basis basis, ErrorSummary declared) {
    Query query = wanted.query().query();
    Question ofPane = ask(wanted, basis, declared);
    ErrorSummary all = new ErrorSummary();
    List<Contributor> seals = new ArrayList<>();
    List<ListDoubt> doubts = new ArrayList<>();
    List<PooledSeal> pooled = PooledSeals.of(basis, query.filter());
    for (int epoch = 0; epoch < query.windowEpochs(); epoch++) {
      all.addPane(
          ofPane.declared(),
          ofPane.cutoff() - 1,
          ofPane.declared().level(),
          query.measure().isDistinct());
      pooled.forEach(seal -> seals.add(PooledSeals.read(seal)));
      doubts.addAll(basis.outdated().doubts());
    }
    if (query.measure().isDistinct()) {
      all.allowAnyStartLevel();
    }
    Basis window =
        Basis.of(seals).with(OutdatedReports.ofPanes(DeviceSet.EMPTY, Set.of(), false, doubts));
    return AnswerBuilder.ask(wanted, window, all).hashedIn(basis.outdated().hashings()).epsilon()
        <= query.epsilon();
  }

  /**
   * All of a pane but its terms and its restart epoch.
   *
   * @param question from {@link #ask}
   * @param partitions the reducers' totals
   */
  static Pane.Builder of(
      Question question, List<Part> partitions, long memoryBytes, AnswerBuilder answers) {
    PlannedQuery planned = question.wanted().query();
    ErrorSummary declared = question.declared();
    Pane.Builder pane =
        Pane.newBuilder()
            .setContributors(question.basis().devices().toString())
            .setInexact(question.inexact().toString())
            .addAllSeals(PooledSeals.of(question.basis(), planned.query().filter()))
            .setTraffic(AnswerBuilder.traffic(planned, declared).total())
            .setDeclared(declared.toBytes());
    OutdatedReports outdated = question.basis().outdated();
    pane.setOutdated(outdated.devices().toString())
        .addAllUnheard(outdated.unheard())
        .setHasReplacedSecret(outdated.hasReplacedSecret())
        .setMissedByLists(outdated.missed(List.of()))
        .setMisplacedByLists(outdated.misplaced(List.of()));
    for (long version : new TreeSet<>(outdated.secretVersions())) {
      // A secret that the plan has forgotten is taken to differ from every other.
      pane.addSecretDigests(
          digestOf(
              answers.catalog().plan().secrets().schedule().stream()
                  .filter(secret -> secret.version() == version)
                  .mapToLong(HashSecrets.Secret::valueForWindows)
                  .findAny()
                  .orElse(version)));
    }
    if (partitions.stream().anyMatch(Part::getFailed)) {
      return pane;
    }
    long cutoff = declared.mass() == 0 ? 1 : question.cutoff();
    PaneWriter writer =
        new PaneWriter(
            planned,
            Scan.newBuilder().setCutoff(cutoff).setLevel(declared.level()).build(),
            answers);
    partitions.forEach(part -> writer.add(parse(PaneCounts.parser(), part.getData())));
    PaneCounts counts = writer.within(memoryBytes);
    return pane.setCounts(counts.toByteString())
        .setFloor(counts.getFloor())
        .setLevel(counts.getLevel())
        .setMemoryBytes(writer.memoryBytes())
        .setTrimmed(counts.getFloor() >= question.cutoff() || counts.getLevel() > declared.level());
  }

  static OutdatedReports outdatedIn(Collection<Pane> panes) {
    List<Pane> some = panes.stream().filter(pane -> !pane.getOutdated().isEmpty()).toList();
    return OutdatedReports.ofPanes(
        some.stream()
            .map(Pane::getOutdated)
            .distinct()
            .map(DeviceSet::parse)
            .reduce(DeviceSet.EMPTY, DeviceSet::plus),
        some.stream().flatMap(pane -> pane.getUnheardList().stream()).collect(Collectors.toSet()),
        some.stream().anyMatch(Pane::getHasReplacedSecret),
        some.stream()
            .map(pane -> new ListDoubt(pane.getMissedByLists(), pane.getMisplacedByLists()))
            .toList());
  }

  static long digestOf(long secret) {
    return Hashing.digest(ByteBuffer.allocate(Long.BYTES).putLong(secret).array());
  }

  /**
   * Adds to a pane one of the same epoch, over other switches. Either may have left out its floor.
   */
  static void add(Pane.Builder pane, Pane other, long memoryBytes, PaneWriter writer) {
    if ((pane.getSecretDigestsCount() == 0) != (other.getSecretDigestsCount() == 0)) {
      pane.addSecretDigests(other.getTerms().getSecretDigest());
    }
    pane.addAllSecretDigests(other.getSecretDigestsList());
    ErrorSummary declared = ErrorSummary.parse(pane.getDeclared());
    declared.add(ErrorSummary.parse(other.getDeclared()));
    pane.setContributors(union(pane.getContributors(), other.getContributors()))
        .setInexact(union(pane.getInexact(), other.getInexact()))
        .addAllSeals(other.getSealsList())
        .setOutdated(union(pane.getOutdated(), other.getOutdated()))
        .addAllUnheard(other.getUnheardList())
        .setHasReplacedSecret(pane.getHasReplacedSecret() || other.getHasReplacedSecret())
        .setMissedByLists(pane.getMissedByLists() + other.getMissedByLists())
        .setMisplacedByLists(pane.getMisplacedByLists() + other.getMisplacedByLists())
        .setTraffic(
            pane.getTraffic() + Math.min(other.getTraffic(), Long.MAX_VALUE - pane.getTraffic()))
        .setDeclared(declared.toBytes());
    if (!pane.hasCounts() || !other.hasCounts()) {
      pane.clearCounts();
      return;
    }
    writer.addUp(
        parse(PaneCounts.parser(), pane.getCounts()),
        parse(PaneCounts.parser(), other.getCounts()));
    PaneCounts counts = writer.within(memoryBytes);
    pane.setCounts(counts.toByteString())
        .setFloor(
            Math.min(KeyTable.MAX_SUM, pane.getFloor() + other.getFloor()) + counts.getFloor())
        .setLevel(counts.getLevel())
        .setMemoryBytes(writer.memoryBytes())
        .setTrimmed(pane.getTrimmed() || other.getTrimmed() || counts.getFloor() > 0);
    pane.setFloorOfPresent(pane.getFloor());
  }

  private static String union(String some, String others) {
    return DeviceSet.parse(some).plus(DeviceSet.parse(others)).toString();
  }

  static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
