package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.highwater.core.flow.RecordBatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each datagram has one sample, whose time is the datagram's number. */
class InboxTest extends DrivenCollector {
  private Inbox inbox;

  @BeforeEach
  void open() {
    expectSflow();
    start();
    inbox = new Inbox(collector);
  }

  @Test
  void datagramsWaitOnlyForASwitchThatHasBegunToRead() {
    post(1, 500);
    inbox.noteReader();
    post(2, 500);
    assertThat(delivered()).containsExactly(1L);

    inbox.deliver();
    assertThat(delivered()).containsExactly(1L, 2L);
  }

  @Test
  void aFullInboxIsDeliveredByWhoeverPosts() {
    inbox.noteReader();
    LongStream.rangeClosed(1, 10).forEach(number -> post(number, Inbox.LIMIT_BYTES / 8));

    assertThat(delivered()).hasSize(8);
  }

  @Test
  void aNoticeKeepsItsPlaceAmongDatagrams() {
    List<Long> seen = new ArrayList<>();
    inbox.noteReader();
    post(1, 500);
    inbox.post(unused -> seen.addAll(delivered()));
    post(2, 500);
    inbox.deliver();

    assertThat(seen).containsExactly(1L);
  }

  @Test
  void postingDoesNotWaitForADelivery() {
    inbox.noteReader();
    inbox.post(unused -> onAnotherThread(() -> post(1, 500)).join());
    inbox.deliver();
    inbox.deliver();

    assertThat(delivered()).containsExactly(1L);
  }

  @Test
  void twoThreadsThatBothDeliverKeepTheOrderAndLoseNothing() {
    List<Long> numbers = LongStream.range(1, 5_000).boxed().toList();
    inbox.noteReader();

    CompletableFuture<Void> posted =
        onAnotherThread(() -> numbers.forEach(number -> post(number, 60_000)));
    while (!posted.isDone()) {
      inbox.deliver();
      Thread.yield();
    }
    posted.join();
    inbox.deliver();

    assertThat(delivered()).isEqualTo(numbers);
  }

  private static CompletableFuture<Void> onAnotherThread(Runnable work) {
    return CompletableFuture.runAsync(work, Thread.ofPlatform()::start);
  }

  private void post(long number, int paddedBytes) {
    byte[] datagram = Sflow.datagram(number, Sflow.sample(7, 7, 100, 0, Sflow.RAW_TCP_V4));
    inbox.post(ROUTER, ByteBuffer.wrap(Arrays.copyOf(datagram, paddedBytes)), number, number);
  }

  private List<Long> delivered() {
    RecordBatch batch = new RecordBatch();
    for (collector.poll(batch); batch.size > 0; collector.poll(batch)) {
      given.addAll(Row.of(batch));
    }
    return given.stream().map(Row::timeMs).toList();
  }
}
