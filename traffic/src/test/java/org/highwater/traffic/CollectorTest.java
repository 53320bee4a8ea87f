package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.traffic.Ipfix.message;
import static org.highwater.traffic.Ipfix.netflow;
import static org.highwater.traffic.Ipfix.optionsTemplate;
import static org.highwater.traffic.Ipfix.plainRow;
import static org.highwater.traffic.Ipfix.set;
import static org.highwater.traffic.Ipfix.shorts;
import static org.highwater.traffic.Ipfix.template;
import static org.highwater.traffic.Octets.big;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.Test;

class CollectorTest extends DrivenCollector {
  private static final byte[] TIMED =
      template(256, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 10, 2, 161, 1);

  /** A plain record with a duration of 0. */
  private static byte[] timed(long endMs, int ingress) {
    return big().add(Ipfix.plain(endMs, ingress)).ints(1, 0).bytes();
  }

  /** With an exporter whose next sequence number is 1. */
  private void startWithExporter() {
    start();
    send(100, message(1, 0, TIMED, set(256, timed(100, 0))));
    given.clear();
  }

  private void flow(long arrivalMs, long sequence, long endMs) {
    send(arrivalMs, message(1, sequence, set(256, timed(endMs, 0))));
  }

  @Test
  void holdsALaterEpochBackUntilTheOpenOneIsSettled() {
    startWithExporter();
    flow(7_000, 1, 6_000);
    flow(10_500, 2, 10_100);
    flow(11_000, 3, 9_900);
    assertThat(given).containsExactly(plainRow(100), plainRow(6_000), plainRow(9_900));
    assertThat(collector.completeUntilMs()).isEqualTo(9_000);

    flow(12_000, 4, 11_000);
    assertThat(given).extracting(Row::timeMs).endsWith(9_900L, 10_100L, 11_000L);
    assertThat(collector.completeUntilMs()).isEqualTo(10_000);
    assertThat(collector.isComplete(0)).as("began before the listener").isFalse();
    assertThat(collector.isComplete(1)).isTrue();
    assertThat(collector.isComplete(2)).as("not finalized").isFalse();
  }

  @Property(tries = 200, seed = "1")
  void anEpochCalledCompleteHasEachRecordOnce(@ForAll long seed) {
    Random random = new Random(seed);
    startWithExporter();
    List<Long> exported = new ArrayList<>();
    int sequence = 1;
    for (long arrivalMs = 2_000; arrivalMs < 60_000; arrivalMs += 1 + random.nextInt(900)) {
      Octets records = big();
      int count = 1 + random.nextInt(3);
      for (int i = 0; i < count; i++) {
        long endMs = arrivalMs - random.nextInt(2_000);
        exported.add(endMs);
        records.add(timed(endMs, 0));
      }
      int copies = arrivalMs < 8_000 || random.nextInt(30) > 0 ? 1 : 2 * random.nextInt(2);
      for (int i = 0; i < copies; i++) {
        send(arrivalMs, message(1, sequence, set(256, records.bytes())));
      }
      sequence += count;
    }
    assertThat(given).extracting(row -> Epochs.at(row.timeMs())).isSorted();
    for (long e = 1; e < 11; e++) {
      long epoch = e;
      if (collector.isComplete(epoch)) {
        assertThat(given.stream().map(Row::timeMs).filter(ms -> Epochs.at(ms) == epoch).toList())
            .containsExactlyInAnyOrderElementsOf(
                exported.stream().filter(ms -> Epochs.at(ms) == epoch).toList());
      }
    }
  }

  @Test
  void aLostLastDatagramIsFoundBeforeItsEpochIsSettled() {
    startWithExporter();
    flow(7_000, 1, 6_000);
    flow(12_600, 3, 12_000);
    flow(17_000, 4, 16_000);
    flow(22_000, 5, 21_000);
    assertThat(collector.isComplete(1)).isFalse();
    assertThat(collector.isComplete(3)).isTrue();
    assertThat(counters.snapshot()).containsEntry("sequence_gaps", 1L);
  }

  @Test
  void silenceIsNotTakenForIdlenessUntilTheNextDatagramShowsIt() {
    startWithExporter();
    runUntil(15_000);
    assertThat(collector.completeUntilMs()).isEqualTo(10_000);
    assertThat(collector.isComplete(1)).isFalse();

    trustSilence = true;
    startWithExporter();
    runUntil(29_000);
    assertThat(collector.completeUntilMs()).isLessThan(10_000);
    flow(30_000, 1, 29_000);
    runUntil(31_000);
    assertThat(collector.isComplete(1)).isTrue();

    startWithExporter();
    runUntil(39_000);
    assertThat(collector.completeUntilMs()).as("a dead exporter").isEqualTo(10_000);
    assertThat(collector.isComplete(1)).isFalse();
  }

  @Test
  void everyExporterMustBeHeard() {
    startWithExporter();
    send(200, message(2, 0, TIMED, set(256, timed(100, 0))));
    flow(12_000, 1, 11_000);
    runUntil(15_000);
    assertThat(collector.isComplete(1)).isFalse();
  }

  @Test
  void whatCannotBeCountedSpoilsTheOpenEpoch() {
    byte[] sampled = template(257, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 34, 2, 161, 1);
    byte[] timeless = template(257, 258, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 10, 2, 161, 1);
    byte[] endOnly = template(257, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 10, 2, 5, 1);
    assertSpoils("records_without_start", message(1, 1, endOnly, set(257, timed(8_000, 0))));
    byte[] byMac = template(257, 56, 6, 2, 4, 1, 4);
    assertSpoils("sets_unusable", message(1, 1, byMac, set(257, new byte[14])));
    assertSpoils("records_late", message(1, 1, set(256, timed(4_000, 0))));
    assertSpoils("records_early", message(1, 1, set(256, timed(99_000, 0))));
    assertSpoils("sets_without_template", message(1, 1, set(300, timed(8_000, 0))));
    assertSpoils("datagrams_damaged", message(1, 1, shorts(256, 999)));
    assertSpoils("frames_without_time", message(1, 1, timeless, set(257, timed(8_000, 0))));
    assertSpoils("records_unexpectedly_sampled", message(1, 1, sampled, set(257, timed(8_000, 9))));
  }

  private void assertSpoils(String counter, byte[] datagram) {
    startWithExporter();
    send(10_000, datagram);
    flow(12_000, 2, 11_000);
    assertThat(counters.snapshot()).containsEntry(counter, 1L);
    assertThat(collector.isComplete(1)).as(counter).isFalse();
    assertThat(collector.problem(1)).startsWith(counter);
  }

  @Test
  void aFullBufferSpoilsOnlyTheEpochThatWaits() {
    bufferBytes = 3 * 8_192;
    startWithExporter();
    byte[][] many = Collections.nCopies(1_000, timed(10_100, 0)).toArray(byte[][]::new);
    send(10_200, message(1, 1, set(256, many)));
    flow(12_000, 1_001, 9_000);
    flow(17_000, 1_002, 16_000);
    assertThat(given).contains(plainRow(9_000));
    assertThat(collector.isComplete(1)).isTrue();
    assertThat(collector.isComplete(2)).isFalse();
    assertThat(counters.snapshot()).containsKey("records_queue_full");
  }

  @Test
  void strangersAreIgnoredAndExportersAreBounded() {
    startWithExporter();
    collector.accept(new InetSocketAddress("192.0.3.1", 999), new byte[9], 9, 100);
    for (int domain = 2; domain <= 65; domain++) {
      send(100, message(domain, 0, TIMED));
    }
    flow(12_000, 1, 11_000);
    assertThat(collector.isComplete(1)).isTrue();
    assertThat(counters.snapshot())
        .containsEntry("datagrams_not_allowed", 1L)
        .containsEntry("datagrams_too_many_exporters", 1L);
  }

  @Test
  void scalesByTheRateOfEachRecordsSampler() {
    samplingRate = 0;
    start();
    byte[] bySampler = template(256, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 302, 2, 161, 1);
    byte[] options = optionsTemplate(300, 302, 2, 305, 2, 306, 2);
    send(100, message(1, 0, bySampler, options, set(300, shorts(1, 1, 99, 2, 1, 9, 3, 10, 90))));
    send(200, message(1, 3, set(256, timed(1, 1), timed(1, 2), timed(1, 3), timed(1, 4))));
    runUntil(7_000);
    assertThat(given).extracting(Row::bytes).containsExactly(30_000L, 3_000L);
    assertThat(counters.snapshot()).containsEntry("records_unknown_rate", 2L);
    assertThat(collector.sampling(0).rate()).isEqualTo(100);
    assertThat(collector.sampling(1).rate()).as("though it picked nothing then").isEqualTo(100);
  }

  @Test
  void aSamplerBeyondThoseThatAreKeptIsNotGivenAnothersRate() {
    samplingRate = 0;
    start();
    byte[] bySampler = template(256, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 302, 2, 161, 1);
    send(100, message(1, 0, bySampler, optionsTemplate(300, 302, 2, 305, 2, 306, 2)));
    int kept = 1_024;
    for (int sampler = 1; sampler <= kept + 1; sampler++) {
      send(100, message(1, sampler - 1, set(300, shorts(sampler, 1, sampler <= kept ? 99 : 9))));
    }
    send(200, message(1, kept + 1, set(256, timed(1, kept), timed(1, kept + 1))));
    runUntil(7_000);
    assertThat(given).extracting(Row::bytes).containsExactly(30_000L);
    assertThat(counters.snapshot()).containsEntry("records_unknown_rate", 1L);
  }

  @Test
  void aRateIsNeverGuessed() {
    samplingRate = 0;
    startWithExporter();
    assertThat(counters.snapshot()).containsEntry("records_unknown_rate", 1L);

    samplingRate = 50;
    startWithExporter();
    flow(7_000, 1, 6_000);
    assertThat(given).extracting(Row::packets).endsWith(100L);
  }

  @Test
  void netflowTimesSurviveTheWrapOfUptime() {
    start();
    byte[] template = set(0, shorts(256, 7, 22, 4, 21, 4, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4));
    byte[] record =
        big().ints(4, -200, -200, 0x0a000001, 0xc8000002).ints(1, 17).ints(4, 2, 300).bytes();
    send(8_000, netflow(300, 8, 0, template, set(256, record, new byte[3])));
    assertThat(given).containsExactly(plainRow(7_500));
  }

  @Test
  void readsSampledPacketsAndBoundsThoseLost() {
    samplingRate = 100;
    start();
    byte[] frame = Frames.ethernet(Frames.TCP_V4, 0x800);
    byte[] template = template(256, 10, 2, 315, 0xffff, 312, 2);
    byte[] packet = big().ints(2, 7).ints(1, frame.length).add(frame).ints(2, 64).bytes();
    send(100, message(1, 0, template, set(256, packet)));
    send(6_000, message(1, 1, set(256, packet)));
    send(7_000, message(1, 5, set(256, packet)));
    send(12_000, message(1, 6, set(256, packet)));
    assertThat(given)
        .contains(new Row(6_000, "192.0.2.1", "198.51.100.2", 1000, 443, 6, 0x12, 100, 4_000));
    assertThat(collector.isComplete(1)).isTrue();
    assertThat(collector.sampling(1).lostPackets()).isEqualTo(300);
  }
}
