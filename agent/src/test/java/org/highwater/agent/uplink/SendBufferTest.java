package org.highwater.agent.uplink;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.wire.codec.EpochNeeds;
import org.highwater.wire.codec.EpochNeeds.Need;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.HeldFrames;
import org.highwater.wire.message.SwitchStatus;
import org.junit.jupiter.api.Test;

/** Holds the buffer to a plain list of frames, through sending, overflow and changes of home. */
class SendBufferTest {
  private static final int CAPACITY = SendBuffer.CAPACITY;
  private static final Clock CLOCK = Clock.of(() -> 0);
  private static final long FIRST_EPOCH = 100;

  private static final byte[][] PAYLOADS = {new byte[40], new byte[9_000], new byte[60_000]};

  private static final class Frame {
    final long epoch;
    final int sequence;
    final byte[] bytes;
    boolean sent;
    boolean acknowledged;

    Frame(long epoch, int sequence, byte[] bytes) {
      this.epoch = epoch;
      this.sequence = sequence;
      this.bytes = bytes;
    }
  }

  @Test
  void aHomeOfTheFirstVersionFinishesEpochsAndIsReturnedToByItsMasks() {
    SendBuffer buffer = new SendBuffer(CLOCK, new EventCounters());
    for (long epoch = FIRST_EPOCH; epoch < FIRST_EPOCH + 2; epoch++) {
      buffer.add(epoch, PAYLOADS[0], true);
      requireNonNull(buffer.next(epoch, true)).sent.set(0);
    }
    Downstream.Builder told =
        Downstream.newBuilder().setWindowStart(FIRST_EPOCH).setFinalized(0b01);
    assertThat(buffer.isAllHeldBy(told.setAnswered(0b11).build())).isFalse();
    assertThat(buffer.isAllHeldBy(told.setHeldWhole(0b10).build())).isTrue();

    buffer.hear(told.build());

    assertThat(buffer.bytesOf(FIRST_EPOCH)).isZero();
    assertThat(buffer.bytesOf(FIRST_EPOCH + 1)).isPositive();
  }

  /** One history. */
  private static final class Run {
    final SplittableRandom random;
    final EventCounters events = new EventCounters();
    final SendBuffer buffer = new SendBuffer(CLOCK, events);

    /** In the order in which they were made. */
    final List<Frame> model = new ArrayList<>();

    final Set<Long> sentWhole = new HashSet<>();
    long openEpoch = FIRST_EPOCH;
    int nextSequence;
    boolean openEpochDropped;
    long epochsLost;

    /** The home has said that it lacks the earlier epochs. */
    long wantedBelow;

    final Queue<Runnable> diskTasks = new ArrayDeque<>();
    final boolean hasSpool;

    Run(long seed, boolean hasSpool) {
      random = new SplittableRandom(seed);
      this.hasSpool = hasSpool;
      if (hasSpool) {
        buffer.spoolTo(new Spool(new FakeDisk(), diskTasks::add));
      }
    }

    void add(boolean seals) {
      Frame frame = new Frame(openEpoch, nextSequence++, PAYLOADS[random.nextInt(3)].clone());
      Arrays.fill(frame.bytes, (byte) random.nextInt());
      buffer.add(frame.epoch, frame.bytes, seals);
      runDisk();
      while (!hasSpool && bytes(model.stream()) + frame.bytes.length > CAPACITY) {
        dropAnEpoch();
      }
      if (!openEpochDropped) {
        model.add(frame);
      }
      if (seals) {
        openEpoch++;
        nextSequence = 0;
        openEpochDropped = false;
      }
    }

    void runDisk() {
      while (!diskTasks.isEmpty()) {
        diskTasks.remove().run();
        buffer.pollDisk();
      }
    }

    /** The oldest that the home has whole, or else the oldest. */
    void dropAnEpoch() {
      Set<Long> undelivered = new HashSet<>(Set.of(openEpoch));
      model.stream()
          .filter(each -> !each.acknowledged || each.epoch < wantedBelow)
          .forEach(each -> undelivered.add(each.epoch));
      long victim =
          model.stream()
              .map(each -> each.epoch)
              .filter(epoch -> !undelivered.contains(epoch))
              .findFirst()
              .orElse(model.get(0).epoch);
      epochsLost += undelivered.contains(victim) ? 1 : 0;
      model.removeIf(each -> each.epoch == victim);
      openEpochDropped |= victim == openEpoch;
    }

    /**
     * Timely epochs go first, then those of the last six that a home has had whole, and otherwise
     * the oldest frame does.
     */
    int turnOf(long epoch, long firstTimely) {
      if (epoch >= firstTimely) {
        return 0;
      }
      return sentWhole.contains(epoch) && epoch >= firstTimely - 6 ? 1 : 2;
    }

    void send() {
      long firstTimely = openEpoch - random.nextInt(2);
      boolean timelyOnly = random.nextBoolean();
      Optional<Frame> expected =
          model.stream()
              .filter(each -> !each.sent && (!timelyOnly || each.epoch >= firstTimely))
              .min(Comparator.comparing(each -> turnOf(each.epoch, firstTimely)));
      SendBuffer.Held held = buffer.next(firstTimely, timelyOnly);
      assertThat(held != null).isEqualTo(expected.isPresent());
      if (held != null) {
        Frame frame = expected.orElseThrow();
        assertThat(held.epoch).isEqualTo(frame.epoch);
        assertThat(held.nextUnsent()).isEqualTo(frame.sequence);
        buffer.nextFrameOf(held);
        runDisk();
        assertThat(Arrays.equals(buffer.nextFrameOf(held), frame.bytes)).isTrue();
        frame.sent = true;
        frame.acknowledged = random.nextBoolean();
        held.sent.set(frame.sequence);
        held.acknowledged.set(frame.sequence, frame.acknowledged);
      }
    }

    /** An epoch that is still open stays, whatever a coordinator says. */
    Downstream.Builder finalizeSome() {
      long windowStart = Math.max(1, openEpoch - random.nextInt(40));
      wantedBelow = openEpoch;
      long bits = random.longs(3).reduce(-1, (a, b) -> a & b);
      model.removeIf(
          each ->
              each.epoch < openEpoch
                  && (each.epoch < windowStart || (bits >>> (each.epoch - windowStart) & 1) != 0));
      Downstream.Builder message = Downstream.newBuilder().setWindowStart(windowStart);
      EpochNeeds.Writer needs = new EpochNeeds.Writer(message);
      for (long epoch = windowStart; epoch <= openEpoch; epoch++) {
        boolean isFinished = (bits >>> (epoch - windowStart) & 1) != 0;
        needs.add(epoch, isFinished ? Need.FINISHED : Need.WANTED);
      }
      return message;
    }

    /** The home has had no room for the epochs that it has acknowledged whole. */
    void askForEverything() {
      Downstream message = finalizeSome().build();
      for (long epoch : model.stream().mapToLong(each -> each.epoch).distinct().toArray()) {
        List<Frame> frames = model.stream().filter(each -> each.epoch == epoch).toList();
        if (epoch < openEpoch && frames.stream().allMatch(each -> each.acknowledged)) {
          sentWhole.add(epoch);
          frames.forEach(each -> each.sent = false);
          frames.forEach(each -> each.acknowledged = false);
        }
      }
      buffer.hear(message);
    }

    void changeHome() {
      Downstream.Builder probeAnswer = finalizeSome();
      boolean holdsAllSent = true;
      int lackedOneIn = 1 << random.nextInt(10);
      for (long epoch : model.stream().mapToLong(each -> each.epoch).distinct().toArray()) {
        BitSet sequences = new BitSet();
        boolean isSmall =
            bytes(model.stream().filter(each -> each.epoch == epoch))
                <= Budgets.UNACKNOWLEDGED_BYTES;
        if (epoch < openEpoch
            && model.stream().allMatch(each -> each.epoch != epoch || each.sent)) {
          sentWhole.add(epoch);
        }
        int lacked = 0;
        for (Frame frame : model.stream().filter(each -> each.epoch == epoch).toList()) {
          boolean holds = frame.sent && random.nextInt(lackedOneIn) > 0;
          sequences.set(frame.sequence, holds);
          lacked += holds || !frame.sent ? 0 : 1;
          holdsAllSent &= lacked == 0 || (epoch == openEpoch && (lacked == 1 || isSmall));
          frame.sent = holds;
          frame.acknowledged = frame.sent;
        }
        probeAnswer.addHeld(
            HeldFrames.newBuilder()
                .setEpoch(epoch)
                .setSequences(ByteString.copyFrom(sequences.toByteArray())));
      }
      assertThat(buffer.isAllHeldBy(probeAnswer.build())).isEqualTo(holdsAllSent);
      buffer.restart(probeAnswer.build());
    }

    void check() {
      for (long first : new long[] {0, openEpoch - 1}) {
        assertThat(buffer.unsentBytes(first, Long.MAX_VALUE, openEpoch))
            .isEqualTo(bytes(model.stream().filter(each -> !each.sent && each.epoch >= first)));
      }
      assertThat(events.snapshot().getOrDefault("epochs_dropped_from_send_buffer", 0L))
          .isEqualTo(epochsLost);
    }

    static long bytes(Stream<Frame> frames) {
      return frames.mapToLong(each -> each.bytes.length).sum();
    }
  }

  @Example
  void anEpochThatOnlyARevisionNeedsIsSentInItsTurnAndOnlyIfItIsAskedFor() {
    SendBuffer buffer = new SendBuffer(CLOCK, new EventCounters());
    for (int offset = 0; offset < 3; offset++) {
      buffer.add(FIRST_EPOCH + offset, PAYLOADS[0], true);
    }
    buffer.restart(needing(Need.ANSWERED, Need.WANTED_AGAIN, Need.WANTED));
    List<Long> sent = new ArrayList<>();
    for (SendBuffer.Held held; (held = buffer.next(FIRST_EPOCH + 5, false)) != null; ) {
      held.sent.set(0);
      sent.add(held.epoch - FIRST_EPOCH);
    }
    assertThat(sent).containsExactly(1L, 2L);

    buffer.hear(needing(Need.WANTED_AGAIN, Need.WANTED_AGAIN, Need.WANTED));
    assertThat(unsentFrom(0, buffer)).isEqualTo(PAYLOADS[0].length);
  }

  @Example
  void aLateReportWaitsUntilItIsAskedForAndIsOwedMeanwhile() {
    SendBuffer buffer = new SendBuffer(CLOCK, new EventCounters());
    buffer.add(FIRST_EPOCH, PAYLOADS[0], true);

    buffer.hear(needing(Need.LATER));
    assertThat(buffer.next(FIRST_EPOCH + 1, false)).isNull();
    assertThat(buffer.next(FIRST_EPOCH, true)).as("one that can be on time").isNotNull();
    assertThat(debtsOf(buffer).getOldestUndeliveredEpoch()).isEqualTo(FIRST_EPOCH);

    buffer.hear(needing(Need.WANTED));
    assertThat(buffer.next(FIRST_EPOCH + 1, false)).isNotNull();
  }

  @Example
  void aReportIsOwedUntilAnAnswerHasItThoughItWasAcknowledgedAndIsHeld() {
    SendBuffer buffer = new SendBuffer(CLOCK, new EventCounters());
    buffer.add(FIRST_EPOCH, PAYLOADS[0], true);
    SendBuffer.Held held = requireNonNull(buffer.next(FIRST_EPOCH, true));
    held.sent.set(0);
    held.acknowledged.set(0);

    buffer.hear(needing(Need.HELD));
    assertThat(debtsOf(buffer).getOldestUndeliveredEpoch()).isZero();
    assertThat(debtsOf(buffer).getOldestUnansweredEpoch()).isEqualTo(FIRST_EPOCH);

    buffer.hear(needing(Need.LATER));
    assertThat(debtsOf(buffer).getOldestUndeliveredEpoch()).isEqualTo(FIRST_EPOCH);

    buffer.hear(needing(Need.ANSWERED));
    assertThat(debtsOf(buffer)).isEqualTo(SwitchStatus.getDefaultInstance());
  }

  @Example
  void aPartialReportIsNotOwed() {
    SendBuffer buffer = new SendBuffer(CLOCK, new EventCounters());
    buffer.add(FIRST_EPOCH, PAYLOADS[0], true);
    buffer.markPartial(FIRST_EPOCH);

    assertThat(debtsOf(buffer)).isEqualTo(SwitchStatus.getDefaultInstance());
  }

  @Example
  void anAnsweredEpochThatNobodyHoldsDoesNotKeepASwitchFromItsUsualHome() {
    SendBuffer buffer = new SendBuffer(CLOCK, new EventCounters());
    buffer.add(FIRST_EPOCH, PAYLOADS[0], true);
    requireNonNull(buffer.next(FIRST_EPOCH, true)).sent.set(0);
    assertThat(buffer.isAllHeldBy(needing(Need.WANTED))).isFalse();

    buffer.hear(needing(Need.ANSWERED));

    assertThat(buffer.isAllHeldBy(needing(Need.ANSWERED))).isTrue();
  }

  private static SwitchStatus debtsOf(SendBuffer buffer) {
    SwitchStatus.Builder status = SwitchStatus.newBuilder();
    buffer.describeDebts(FIRST_EPOCH + 5, status);
    return status.build();
  }

  private static long unsentFrom(long epoch, SendBuffer buffer) {
    return buffer.unsentBytes(epoch, Long.MAX_VALUE, FIRST_EPOCH + 5);
  }

  private static Downstream needing(Need... fromTheFirstEpoch) {
    Downstream.Builder message = window();
    EpochNeeds.Writer needs = new EpochNeeds.Writer(message);
    for (int offset = 0; offset < fromTheFirstEpoch.length; offset++) {
      needs.add(FIRST_EPOCH + offset, fromTheFirstEpoch[offset]);
    }
    return message.build();
  }

  @Example
  void aReportThatADeadHomeHadIsSentAgainAheadOfAnOlderBacklog() {
    SendBuffer buffer = new SendBuffer(CLOCK, new EventCounters());
    buffer.add(FIRST_EPOCH, PAYLOADS[0], true);
    buffer.add(FIRST_EPOCH + 9, PAYLOADS[0], true);
    requireNonNull(buffer.next(FIRST_EPOCH + 9, true)).sent.set(0);
    buffer.restart(window().build());

    assertThat(requireNonNull(buffer.next(FIRST_EPOCH + 10, false)).epoch)
        .isEqualTo(FIRST_EPOCH + 9);
  }

  @Example
  void aFullBufferGivesUpAnAnsweredEpochBeforeOneThatIsInNoAnswer() {
    SendBuffer buffer = new SendBuffer(CLOCK, new EventCounters());
    buffer.add(FIRST_EPOCH, new byte[CAPACITY / 2], true);
    buffer.add(FIRST_EPOCH + 1, new byte[CAPACITY / 2], true);
    buffer.hear(needing(Need.WANTED, Need.WANTED_AGAIN));
    buffer.add(FIRST_EPOCH + 2, PAYLOADS[0], true);

    assertThat(unsentFrom(FIRST_EPOCH + 1, buffer)).isEqualTo(PAYLOADS[0].length);
    assertThat(unsentFrom(0, buffer)).isEqualTo(CAPACITY / 2 + PAYLOADS[0].length);
  }

  private static Downstream.Builder window() {
    return Downstream.newBuilder().setWindowStart(FIRST_EPOCH);
  }

  @Property(tries = 120, seed = "55")
  void itSendsKeepsAndDropsWhatAListWould(@ForAll long seed, @ForAll boolean hasSpool) {
    Run run = new Run(seed, hasSpool);
    int framesAnEpoch = 1 << run.random.nextInt(1, 9);
    int sendsInAHundred = run.random.nextInt(60);
    for (int step = 0; step < 600; step++) {
      int choice = run.random.nextInt(100);
      if (choice < sendsInAHundred) {
        run.send();
      } else if (choice == 98) {
        run.changeHome();
      } else if (choice == 99) {
        run.askForEverything();
      } else {
        run.add(run.random.nextInt(framesAnEpoch) == 0);
      }
      run.check();
    }
  }
}
