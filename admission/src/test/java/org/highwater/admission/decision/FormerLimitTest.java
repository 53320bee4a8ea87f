package org.highwater.admission.decision;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.highwater.core.budget.Budget;
import org.highwater.core.list.ColumnValue;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.FormerLimit;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.language.QueryText;
import org.junit.jupiter.api.Test;

/** Switches count a window by a list's former least limit until the earlier epochs have left it. */
class FormerLimitTest {
  private static final ColumnValue LOW = new ColumnValue(2e8, ColumnValue.Unit.AMOUNT);
  private static final ColumnValue HIGH = new ColumnValue(2e10, ColumnValue.Unit.AMOUNT);

  @Test
  void aRaisedLimitFreesItsRoomOnlyWhenTheWindowHasPassed() {
    TestNetwork network = new TestNetwork().carry(200_000);
    network.putList("hosts", withLimit(LOW));
    assertThat(
            network.submit(
                QueryText.parse(
                    "SELECT dst_ip@hosts, src_ip/16 HAVING SUM(bytes) > dst_ip@hosts.limit"
                        + " ELSE 100 Gbps OVER 30s WITHIN 20%")))
        .isTrue();
    double before = network.use(Budget.COUNTERS).reserved();

    network.replaceList(
        new ListVersion(
            99,
            "hosts",
            2,
            102,
            PlannedQuery.STANDING,
            0,
            withLimit(HIGH),
            List.of(new FormerLimit("limit", LOW, 101, Long.MAX_VALUE, List.of()))));

    for (int epoch = 102; epoch < 106; epoch++) {
      network.carry(200_000);
      assertThat(network.use(Budget.COUNTERS).reserved()).isGreaterThan((long) (0.8 * before));
    }
    network.carry(200_000);
    assertThat(network.use(Budget.COUNTERS).reserved()).isLessThan((long) (0.5 * before));
  }

  private static PrefixList withLimit(ColumnValue limit) {
    return PrefixList.of(
        Map.of(new Prefix(false, 0, 0, 1), "half"), Map.of("limit", Map.of("half", limit)));
  }
}
