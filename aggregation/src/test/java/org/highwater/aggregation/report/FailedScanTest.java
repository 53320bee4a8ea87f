package org.highwater.aggregation.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import org.highwater.core.answer.Answer;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.message.MergeMessage;
import org.highwater.wire.message.Part;
import org.highwater.wire.message.PeerMessage;
import org.junit.jupiter.api.Test;

/** Counts that cannot be read stand for any fault in the first scan of a group that has two. */
class FailedScanTest {
  @Test
  void onlyTheQueriesOfThoseScansAreDegraded() {
    ReportNodeFixture cluster = new ReportNodeFixture();
    cluster.betweenNodes =
        message -> Messages.isFrame(message) ? message : withUnreadableCounts(message);
    cluster.honest.receive(FuzzTargets.HONEST_FRAME);
    cluster.hostile.receive(FuzzTargets.HONEST_FRAME);

    cluster.run(1_900);

    cluster.answers.sort(Comparator.comparingLong(Answer::query));
    assertThat(cluster.answers)
        .extracting(Answer::status)
        .containsExactly(
            Answer.Status.DEGRADED, Answer.Status.OK, Answer.Status.OK, Answer.Status.OK);
    assertThat(cluster.answers.get(0).keys()).isEmpty();
    assertThat(cluster.answers.get(0).epsilon()).isInfinite();
  }

  private static byte[] withUnreadableCounts(byte[] message) {
    PeerMessage parsed = Messages.parseControl(message, PeerMessage.parser());
    MergeMessage step = parsed.getMerge();
    if (!step.hasCounts()) {
      return message;
    }
    Part cutShort = Part.newBuilder().setScan(0).setData(ByteString.copyFrom(new byte[1])).build();
    MergeMessage.Builder changed =
        step.toBuilder().setCounts(step.getCounts().toBuilder().addParts(cutShort));
    return Messages.control(parsed.toBuilder().setMerge(changed).build());
  }
}
