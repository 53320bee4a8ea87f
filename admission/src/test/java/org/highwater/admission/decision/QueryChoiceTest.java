package org.highwater.admission.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Verdict;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryRequest;
import org.highwater.core.query.Threshold;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryChoiceTest {
  private static final String TOP = "'key':['dst_ip'],'measure':'bytes','limit':20";
  private static final long RECORDS = 200_000;
  private static final double BYTES =
      1.0 * RECORDS * TestNetwork.SWITCHES * TestNetwork.RECORD_BYTES;

  private final TestNetwork network = new TestNetwork();

  private static QueryRequest request(String fields) {
    String json = "{" + fields.replace('\'', '"') + "}";
    return QueryJson.parseRequest(QueryJson.readTree(json.getBytes(UTF_8)), DeviceNames.NONE);
  }

  private Query choose(String fields, double maxShare) {
    QueryRequest request = request(fields);
    Query chosen =
        network.policy.choose(request, OptionalLong.empty(), maxShare, network.catalog());
    assertThat(request.completedLike(chosen)).as("what was given").isEqualTo(chosen);
    return chosen;
  }

  private Query admit(String fields) {
    Query chosen = choose(fields, Double.POSITIVE_INFINITY);
    assertThat(network.submit(chosen)).as("%s is admitted", chosen).isTrue();
    return chosen;
  }

  private void sample(long records) {
    network.carry(device -> network.stats(device, records, 0, 4_096));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOP,
        TOP + ",'window_seconds':60",
        TOP + ",'epsilon':0.1",
        "'key':['src_ip','dst_ip'],'measure':'bytes'",
        "'key':[],'measure':'bytes'"
      })
  void underTrafficTheChoiceIsUsefulAndFits(String fields) {
    network.carry(RECORDS);

    Query chosen = choose(fields, Double.POSITIVE_INFINITY);

    assertThat(chosen.threshold()).isInstanceOf(Threshold.Absolute.class);
    assertThat(chosen.threshold().value())
        .isLessThanOrEqualTo(0.005 * BYTES * chosen.windowEpochs());
    assertThat(chosen.epsilon()).isLessThanOrEqualTo(0.25);
    assertThat(network.submit(chosen)).isTrue();
  }

  @Test
  void belowTheUsefulThresholdTheChoiceIsTheLowestThatTakesASmallPart() {
    network.carry(RECORDS);
    Query chosen = choose("'key':['proto'],'measure':'bytes'", Double.POSITIVE_INFINITY);

    Verdict lower = network.assess(chosen.withThreshold(chosen.threshold().value() / 4));

    assertThat(chosen.threshold().value()).isLessThan(0.001 * BYTES);
    assertThat(network.policy.shareOf(network.assess(chosen).quotaCost(), network.catalog()))
        .isLessThan(0.021);
    assertThat(network.policy.shareOf(lower.quotaCost(), network.catalog())).isGreaterThan(0.02);
  }

  @Test
  void withoutTrafficAShareIsChosen() {
    assertThat(admit(TOP).threshold()).isEqualTo(Threshold.shareOfMatched(0.005));
    network.carry(RECORDS);
    assertThat(admit(TOP + ",'filter':{'dst_port':[7]}").threshold())
        .isEqualTo(Threshold.shareOfMatched(0.005));
  }

  @Test
  void aLeftOutEpsilonIsChosenForTheGivenThreshold() {
    network.carry(RECORDS);

    assertThat(admit(TOP + ",'threshold':{'share':0.2}").epsilon()).isEqualTo(0.05);
    assertThat(admit(TOP + ",'threshold':{'share':0.001}").epsilon()).isBetween(0.1, 0.25);
    assertThat(
            admit(
                    "'key':['src_ip'],'measure':{'distinct':['dst_ip']},'threshold':{'absolute':2000}")
                .epsilon())
        .isLessThanOrEqualTo(0.25);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 40_000, 40_000_000})
  void onSamplesTheChoiceIsNearTheLowestThresholdThatTheySupport(long records) {
    sample(records);

    for (String fields :
        new String[] {
          TOP,
          TOP + ",'window_seconds':30",
          TOP + ",'filter':{'dst_port':[7]}",
          "'key':[],'measure':'bytes'"
        }) {
      Query chosen = admit(fields);
      assertThat(chosen.epsilon()).isEqualTo(0.25);
      assertThat(network.assess(chosen.withThreshold(chosen.threshold().value() / 5)))
          .as("%s", chosen)
          .isInstanceOfSatisfying(
              Verdict.Refused.class,
              refused -> assertThat(refused.budget()).isEqualTo(Budget.ACCURACY));
    }
  }

  @Test
  void aDistinctCountOnSamplesIsRefusedWhateverIsChosen() {
    sample(RECORDS);

    Query chosen =
        choose(
            "'key':['src_ip'],'measure':{'distinct':['dst_ip']},'threshold':{'absolute':2000}", 1);

    assertThat(network.assess(chosen)).isInstanceOf(Verdict.Refused.class);
  }

  @Test
  void theChoiceFitsWhatIsLeftOfAQuota() {
    network.carry(RECORDS);

    Verdict verdict = network.assess(choose(TOP, 0.004));

    assertThat(network.policy.shareOf(verdict.quotaCost(), network.catalog())).isLessThan(0.004);
  }

  @Test
  @Tag("slow")
  void aHundredChosenQueriesLeaveRoomForOthersAndCanStillListKeys() {
    network.carry(RECORDS);

    for (int n = 0; n < 100; n++) {
      Query chosen =
          admit(TOP + ",'filter':{'src_port':[[%d,%d]]}".formatted(100 * n, 100 * n + 6_553));
      assertThat(chosen.threshold().value()).as("a tenth of a tenth").isLessThan(0.01 * BYTES);
    }

    assertThat(network.submit(request(TOP + ",'threshold':{'share':0.02},'epsilon':0.2").draft()))
        .isTrue();
  }
}
