package org.highwater.aggregation.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.aggregation.store.EpochReports;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.AnswerLog;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.junit.jupiter.api.Test;

/** Switches 0 and 1 are enrolled, and the last closed epoch's answer has only switch 0. */
class AwaitedReportsTest {
  private static final long NOW = 100;
  private static final Query QUERY =
      QueryJson.parse(
          "{'key': ['dst_port'], 'measure': 'bytes', 'threshold': {'share': 0.1}, 'epsilon': 0.1}"
              .replace('\'', '"')
              .getBytes(UTF_8));

  private final NavigableMap<Long, EpochReports> held = new TreeMap<>();
  private final BitSet heard = new BitSet();
  private long firstEpoch = 1;
  private long lastWithBoth;

  @Test
  void aSwitchThatIsOutOfServiceIsNotAwaited() {
    lastWithBoth = NOW - 10;
    assertThat(isAwaited()).isFalse();
  }

  @Test
  void aSwitchThatHasLatelyContributedIsAwaited() {
    lastWithBoth = NOW - 9;
    assertThat(isAwaited()).isTrue();
  }

  @Test
  void aSwitchThatIsHeardAgainIsAwaited() {
    heard.set(1);
    assertThat(isAwaited()).isTrue();
  }

  @Test
  void aSwitchWhoseExportsComeNinetySecondsLateIsAwaited() {
    lastWithBoth = NOW - 19;
    hold(lastWithBoth);
    assertThat(isAwaited()).isTrue();
  }

  @Test
  void anySwitchIsAwaitedWhileThereAreTooFewAnswersToTell() {
    firstEpoch = NOW - 3;
    assertThat(isAwaited()).isTrue();
  }

  private void hold(long epoch) {
    held.put(epoch, new EpochReports(epoch, new ChunkPool(0)));
  }

  private boolean isAwaited() {
    hold(NOW - 1);
    PlannedQuery query =
        new PlannedQuery(
            1,
            QUERY,
            Planner.measurementFor(QUERY, 1, Plan.NONE),
            new Envelope(1, 1),
            firstEpoch,
            NOW,
            1,
            1);
    Catalog catalog =
        new Catalog(
            new Plan(1, 1, 0, 7, 2, List.of(query)), DeviceSet.parse("0-1"), List.of(), Set.of());
    AnswerLog log =
        (AnswerLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {AnswerLog.class},
                (_, _, queryAndEpoch) ->
                    new AnswerLog.Published(
                        0, DeviceSet.parse((long) queryAndEpoch[1] <= lastWithBoth ? "0-1" : "0")));
    AwaitedReports awaited = new AwaitedReports(log);
    awaited.refresh(catalog, held, NOW, heard);
    assertThat(awaited.awaitsReports(NOW)).as("the open epoch").isTrue();
    return awaited.awaitsReports(NOW - 1);
  }
}
