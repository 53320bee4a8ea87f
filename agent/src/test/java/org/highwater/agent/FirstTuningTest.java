package org.highwater.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.RecordSource;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

/** A busy switch whose flow cache fills before it has heard of the network's traffic. */
class FirstTuningTest {
  private static final long EPOCH = 1_000;
  private static final long START_MS = Epochs.startMs(EPOCH);

  /** Each is a new flow, so they fill the cache in about 150 ms. */
  private static final int RECORDS_A_MS = 200;

  private long nowMs = START_MS - 1_000;
  private long recordsRead;
  private long bytesTold;
  private Connection.Listener listener;
  private Connection home;
  private Switch node;

  @Test
  void itSendsItsProgressAndGoesOnOnceItIsAnswered() {
    start(4_000, false);
    runUntil(500);
    assertThat(readUntilMs()).isLessThan(200);
    assertThat(bytesTold).isPositive();
    assertThat(node.status().getBehindMs()).isZero();

    Tuning tuning =
        Tuning.newBuilder().setEpoch(EPOCH).setElapsedMs(500).setBytesAtLeast(1L << 36).build();
    hear(Downstream.newBuilder().setTuning(tuning.toByteString()));
    runUntil(650);
    assertThat(readUntilMs()).isGreaterThan(500);
  }

  @Test
  void itCatchesUpIfNoTuningComes() {
    start(4_000, false);
    runUntil(1_100);
    assertThat(readUntilMs()).isGreaterThan(1_000);
  }

  @Test
  void liveInputNeverWaits() {
    start(4_000, true);
    runUntil(500);
    assertThat(readUntilMs()).isGreaterThan(400);
  }

  @Test
  void aSmallFleetNeverWaits() {
    start(8, false);
    runUntil(500);
    assertThat(readUntilMs()).isGreaterThan(400);
  }

  private void start(int switches, boolean live) {
    home =
        new Connection() {
          @Override
          public void send(byte[] message) {
            if (message[0] == Messages.CONTROL) {
              bytesTold +=
                  Messages.parseControl(message, Upstream.parser()).getProgress().getBytes();
            }
          }

          @Override
          public void close() {}
        };
    Connection.Dialer dialer =
        (address, from) -> {
          listener = from;
          return home;
        };
    node =
        new Switch(
            0,
            List.of("coordinator"),
            newFlows(live),
            dialer,
            Switch.SocketMeter.NONE,
            new PlanCompiler(),
            Clock.of(() -> nowMs),
            new SplittableRandom(1));
    while (listener == null) {
      nowMs += node.poll();
    }
    listener.opened(home, new Identity(Identity.Role.COORDINATOR, "home", BigInteger.ONE));
    hear(Downstream.newBuilder().setPlan(PlanCodec.update(fourSums(switches), 0, 0)));
  }

  private void hear(Downstream.Builder news) {
    news.setServing(true).setProbed(true).setPlanWatermarkEpoch(EPOCH + 1);
    listener.received(home, Messages.control(news.build()));
  }

  private void runUntil(int sinceStartMs) {
    while (nowMs < START_MS + sinceStartMs) {
      hear(Downstream.newBuilder());
      nowMs = Math.min(nowMs + node.poll(), START_MS + sinceStartMs);
    }
  }

  private long readUntilMs() {
    return recordsRead / RECORDS_A_MS;
  }

  private RecordSource newFlows(boolean live) {
    return new RecordSource() {
      @Override
      public void read(RecordBatch batch) {
        for (batch.size = 0; !batch.isFull(); recordsRead++) {
          long header = Header.of(false, 1, 2, 17, 0);
          batch.add(START_MS + readUntilMs(), 0, recordsRead, 0, recordsRead, header, 1, 100);
        }
      }

      @Override
      public boolean isLive() {
        return live;
      }

      @Override
      public void skipTo(long unixMs) {}

      @Override
      public void close() {}
    };
  }

  private static Plan fourSums(int switches) {
    List<PlannedQuery> queries = new ArrayList<>();
    for (Field field : List.of(Field.SRC_IP, Field.DST_IP, Field.SRC_PORT, Field.DST_PORT)) {
      Threshold share = Threshold.shareOfTotal(0.01);
      Query query =
          new Query("", List.of(KeyPart.whole(field)), Measure.BYTES, Filter.ALL, share, 0.1, 1e-6);
      long number = queries.size() + 1L;
      queries.add(
          new PlannedQuery(
              number,
              query,
              Planner.measurementFor(query, number, Plan.NONE),
              new Envelope(1e12, 1e9),
              0,
              PlannedQuery.STANDING,
              1,
              1));
    }
    return new Plan(1, 1, 0, 1, switches, queries);
  }
}
