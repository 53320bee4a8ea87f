package org.highwater.aggregation.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.highwater.core.list.ListLimits;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.ListChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixListSenderTest {
  private static final int TURN_MS = 250;
  private static final PrefixList LIST = large();
  private static final int BYTES = LIST.encoded().remaining();

  private final PrefixListSender handout = new PrefixListSender();

  PrefixListSenderTest() {
    handout.set(
        Plan.NONE.withList(new ListVersion(7, "asns", 1, 0, PlannedQuery.STANDING, BYTES, LIST)));
  }

  /** A switch's request is two turns old, as it is on a real connection. */
  @Test
  void aFleetGetsEachByteOnceWithinTheRateAndInTheTimeThatWasAllowed() {
    int switches = 2_000;
    int[][] received = new int[switches][2];
    List<PrefixListSender.Sent> sent =
        Stream.generate(PrefixListSender.Sent::new).limit(switches).toList();
    long allBytes = 0;
    long allowedMs = 1_000 + ListLimits.sendingMs(BYTES, 2 * switches, 3);
    for (long now = 0; now < allowedMs; now++) {
      for (int id = (int) (now % TURN_MS); id < switches; id += TURN_MS) {
        int asked = received[id][1];
        received[id][1] = received[id][0];
        for (ListChunk chunk : chunks(asked, sent.get(id), now)) {
          assertThat(chunk.getOffset()).isEqualTo(received[id][0]);
          received[id][0] += chunk.getData().size();
          allBytes += chunk.getData().size();
        }
      }
      assertThat(allBytes)
          .isLessThanOrEqualTo(now * ListLimits.COORDINATOR_BYTES_PER_MS + ListLimits.CHUNK_BYTES);
    }
    assertThat(allBytes).isEqualTo((long) switches * BYTES);
  }

  @Test
  void aSwitchThatStillAsksIsSentItAgain() {
    PrefixListSender.Sent sent = new PrefixListSender.Sent();
    assertThat(chunks(BYTES - 10, sent, 1_000)).hasSize(1);
    assertThat(chunks(BYTES - 10, sent, 1_250)).isEmpty();
    assertThat(chunks(BYTES - 10, sent, 3_250)).hasSize(1);
  }

  @Test
  void nothingPilesUpForASwitchThatIsPaused() {
    PrefixListSender.Sent sent = new PrefixListSender.Sent();
    List<ListChunk> lastRequest = List.of(ListChunk.newBuilder().setId(7).build());
    Downstream.Builder news = Downstream.newBuilder();
    for (long now = 1_000; now < 60_000; now += TURN_MS) {
      handout.addTo(lastRequest, sent, now, news);
    }
    assertThat(news.getListsList().stream().mapToInt(chunk -> chunk.getData().size()).sum())
        .isEqualTo(BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Integer.MIN_VALUE, Integer.MAX_VALUE})
  void aRequestOutsideTheListGetsNothing(int offset) {
    assertThat(chunks(offset, new PrefixListSender.Sent(), 1_000)).isEmpty();
  }

  private List<ListChunk> chunks(int offset, PrefixListSender.Sent sent, long now) {
    Downstream.Builder news = Downstream.newBuilder();
    handout.addTo(
        offset == BYTES
            ? List.of()
            : List.of(ListChunk.newBuilder().setId(7).setOffset(offset).build()),
        sent,
        now,
        news);
    return news.getListsList();
  }

  private static PrefixList large() {
    Random random = new Random(1);
    Map<Prefix, String> entries = new HashMap<>();
    while (entries.size() < PrefixList.MAX_PREFIXES) {
      entries.put(new Prefix(false, 0, random.nextInt(), 24), "AS" + random.nextInt(30_000));
    }
    return PrefixList.of(entries);
  }
}
