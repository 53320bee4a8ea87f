package org.highwater.state.machine;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.UnsafeByteOperations;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.answer.SavedPane;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Premises;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.SplitAnswer;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.state.message.AnswerBatch;
import org.highwater.state.message.AnswerHead;

/** Answers as they travel through the log: rendered once, by their merge, and compressed. */
public final class AnswerBatchCodec {

  /** A batch ends with the answer that takes its JSON and panes past this size. Chosen by hand. */
  private static final int FULL_BYTES = 1 << 20;

  /**
   * The fastest level. It takes answers to a quarter of their size (journal/answer-delivery.md).
   */
  private static final int ZSTD_LEVEL = 1;

  /** Equal to no digest, since those are odd. */
  private static final long UNKNOWN_QUERY = 2;

  private AnswerBatchCodec() {}

  /** Loads the code that the first answers would otherwise wait for, the compressor's above all. */
  public static void warmUp() {
    DeviceSet none = DeviceSet.EMPTY;
    Answer empty =
        new Answer(
            1,
            0,
            0,
            Answer.Status.NO_DATA,
            null,
            0,
            false,
            none,
            none,
            null,
            0.5,
            0.5,
            0.5,
            List.of());
    unpack(pack(List.of(empty)).get(0));
  }

  /** With their {@link Premises}, which the log checks, and their cluster's id. */
  public static List<AnswerBatch> pack(List<Answer> answers, Catalog madeBy, String cluster) {
    Map<Long, List<PlannedQuery>> versions =
        madeBy.plan().queries().stream().collect(Collectors.groupingBy(PlannedQuery::number));
    List<AnswerBatch> batches = new ArrayList<>();
    for (AnswerBatch plain : render(answers, cluster)) {
      AnswerBatch.Builder batch = plain.toBuilder().setFleetChangedMs(madeBy.fleetChangedMs());
      for (int i = 0; i < plain.getHeadsCount(); i++) {
        AnswerHead.Builder head = plain.getHeads(i).toBuilder();
        head.setPremises(UNKNOWN_QUERY);
        for (PlannedQuery version : versions.getOrDefault(head.getQuery(), List.of())) {
          if (version.isActiveIn(head.getEpoch())) {
            head.setPremises(Premises.digest(madeBy.plan(), version, head.getEpoch()));
          }
        }
        batch.setHeads(i, head);
      }
      batches.add(batch.build());
    }
    return batches;
  }

  /** Without premises, as the entries of earlier releases are. */
  static List<AnswerBatch> pack(List<Answer> answers) {
    return render(answers, "");
  }

  private static List<AnswerBatch> render(List<Answer> answers, String cluster) {
    AnswerJson.BatchWriter writer = new AnswerJson.BatchWriter(cluster);
    List<AnswerBatch> batches = new ArrayList<>();
    for (int next = 0; next < answers.size(); ) {
      AnswerBatch.Builder batch = AnswerBatch.newBuilder();
      Map<String, Integer> sets = new LinkedHashMap<>();
      ByteArrayOutputStream json = new ByteArrayOutputStream(1 << 16);
      IdentityHashMap<byte[], Integer> listNumbers = new IdentityHashMap<>();
      long paneBytes = 0;
      while (next < answers.size()
          && (json.size() + paneBytes < FULL_BYTES || continuesAWindow(answers, next))) {
        Answer answer = answers.get(next++);
        paneBytes += answer.pane() == null ? 0 : answer.pane().content().length;
        SplitAnswer rendered = writer.write(answer);
        if (!rendered.isWhole()
            && listNumbers.putIfAbsent(rendered.lists(), listNumbers.size() + 1) == null) {
          json.writeBytes(rendered.lists());
          batch.addListsBytes(rendered.lists().length);
        }
        json.writeBytes(rendered.rest());
        batch.addHeads(
            headOfWindow(answer)
                .setQuery(answer.query())
                .setEpoch(answer.epoch())
                .setRevision(answer.revision())
                .setContributors(
                    sets.computeIfAbsent(
                        answer.contributorsOfLastEpoch().toString(), set -> sets.size()))
                .setJsonBytes(rendered.rest().length)
                .setLists(listNumbers.getOrDefault(rendered.lists(), 0))
                .setListsAt(rendered.listsAt()));
      }
      byte[] packed = Zstd.compress(json.toByteArray(), ZSTD_LEVEL);
      batches.add(
          batch
              .addAllContributorSets(sets.keySet())
              .setCompressedJson(UnsafeByteOperations.unsafeWrap(packed))
              .build());
    }
    return batches;
  }

  /** Such an answer counts the pane of the one before, so the log must decide on both at once. */
  private static boolean continuesAWindow(List<Answer> answers, int index) {
    Answer answer = answers.get(index);
    return answer.pane() != null && answer.query() == answers.get(index - 1).query();
  }

  /** Empty unless the answer has a pane. */
  private static AnswerHead.Builder headOfWindow(Answer answer) {
    SavedPane pane = answer.pane();
    return pane == null
        ? AnswerHead.newBuilder()
        : AnswerHead.newBuilder()
            .setPane(UnsafeByteOperations.unsafeWrap(Zstd.compress(pane.content(), ZSTD_LEVEL)))
            .addAllEarlierRevisions(pane.earlierRevisions())
            .setProposedAtMs(answer.publishedAtMs());
  }

  /** In the order of the heads. */
  static List<SplitAnswer> unpack(AnswerBatch batch) {
    int size =
        batch.getHeadsList().stream().mapToInt(AnswerHead::getJsonBytes).sum()
            + batch.getListsBytesList().stream().mapToInt(Integer::intValue).sum();
    ByteBuffer json =
        ByteBuffer.wrap(Zstd.decompress(batch.getCompressedJson().toByteArray(), size));
    List<byte[]> lists = new ArrayList<>();
    List<SplitAnswer> answers = new ArrayList<>();
    for (AnswerHead head : batch.getHeadsList()) {
      if (head.getLists() > lists.size()) {
        lists.add(take(json, batch.getListsBytes(lists.size())));
      }
      byte[] rest = take(json, head.getJsonBytes());
      answers.add(
          head.getLists() == 0
              ? SplitAnswer.whole(rest)
              : new SplitAnswer(rest, head.getListsAt(), lists.get(head.getLists() - 1)));
    }
    return answers;
  }

  private static byte[] take(ByteBuffer from, int length) {
    byte[] taken = new byte[length];
    from.get(taken);
    return taken;
  }
}
