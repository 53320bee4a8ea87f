package org.highwater.aggregation.window;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.util.List;
import org.highwater.aggregation.answer.AnswerBuilder;
import org.highwater.aggregation.answer.AnswerBuilder.Basis;
import org.highwater.aggregation.answer.AnswerBuilder.Question;
import org.highwater.aggregation.answer.AnswerBuilder.Wanted;
import org.highwater.aggregation.answer.ErrorSummary;
import org.highwater.core.bound.PairLevels;
import org.highwater.core.bound.PaneFloor;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.wire.message.Pane;
import org.highwater.wire.message.PaneCounts;
import org.highwater.wire.message.Part;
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
    int epochs = query.threshold().isShare() ? 1 : query.windowEpochs();
    return AnswerBuilder.askForKeys(
        wanted,
        basis,
        declared,
        threshold -> PaneFloor.ofSum(query, planned.envelope(), threshold / epochs) + 1);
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

  static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
