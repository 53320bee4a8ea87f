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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOP,
        TOP + ",'window_seconds':30",
        TOP + ",'filter':{'dst_port':[7]}",
        "'key':[],'measure':'bytes'"
      })
  void onIdleSampledInputTheChoiceIsOneThatSamplesServeAtAnyTraffic(String fields) {
    sample(0);

    Query chosen = admit(fields);

    assertThat(chosen.threshold()).isInstanceOf(Threshold.Absolute.class);
    assertThat(chosen.epsilon()).isEqualTo(0.25);
    Verdict share = network.assess(chosen.withThreshold(Threshold.shareOfMatched(0.005)));
    assertThat(((Verdict.Refused) share).detail()).contains("give an absolute threshold");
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
  @ValueSource(longs = {40_000, 40_000_000})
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
  void aChosenThresholdIsUsefulWhereverAUsefulOneFitsAndNeverAboveATenth() {
    network.carry(RECORDS);

    int standing = 0;
    for (; ; standing++) {
      String fields = ofATenth(standing);
      Query chosen = choose(fields, Double.POSITIVE_INFINITY);
      double useful = 0.005 * BYTES / 10;
      if (network.assess(chosen.withThreshold(Threshold.absolute(useful)))
          instanceof Verdict.Admitted) {
        assertThat(chosen.threshold().value()).as(fields).isLessThanOrEqualTo(useful);
        assertThat(network.assess(chosen)).isInstanceOf(Verdict.Admitted.class);
      }
      if (!network.submit(chosen)) {
        break;
      }
      assertThat(chosen.threshold().value()).as("a tenth of a tenth").isLessThan(0.01 * BYTES);
    }

    assertThat(standing).isGreaterThan(20);
  }

  /** Otherwise the overview's queries are edited back and forth at every look. */
  @Test
  void aQueryThatStandsInANearlyFullClusterIsChosenAgainAsItWas() {
    network.carry(RECORDS);
    Query first = admit(ofATenth(0));
    OptionalLong number = OptionalLong.of(network.catalog().plan().standing().getFirst().number());

    for (int n = 1; network.submit(choose(ofATenth(n), Double.POSITIVE_INFINITY)); n++) {
      assertThat(
              network.policy.choose(
                  request(ofATenth(0)), number, Double.POSITIVE_INFINITY, network.catalog()))
          .as("beside %d others", n)
          .isEqualTo(first);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {TOP + "|1", TOP + ",'filter':{'dst_port':[53]}|0.1"})
  void afterAFallTheChoiceFollowsTheLastEpochAndNotTheBusiest(String fields, double part) {
    network.carryInTurn(4 * RECORDS, RECORDS);

    Query chosen = admit(fields);

    assertThat(chosen.threshold()).isInstanceOf(Threshold.Absolute.class);
    assertThat(chosen.threshold().value()).isLessThanOrEqualTo(0.005 * part * BYTES);
  }

  @ParameterizedTest
  @CsvSource({"1, 2000", "4, 2000", "4, 350", "5, 350", "6, 350"})
  void aFewHugeRecordsInTheSampleDoNotRaiseTheChoice(int records, long timesUsual) {
    long hugeBytes = timesUsual * TestNetwork.RECORD_BYTES;
    network.firstRecordBytes = hugeBytes;
    network.switchesWithFirstRecord = records;
    network.carry(RECORDS);

    assertThat(admit(TOP + ",'filter':{'dst_port':[53]}").threshold().value())
        .isLessThanOrEqualTo(0.005 * (BYTES / 10 + records * hugeBytes));
  }

  /** Each has a filter of its own, which passes a tenth of the traffic. */
  private static String ofATenth(int n) {
    return TOP + ",'filter':{'src_port':[[%d,%d]]}".formatted(100 * n, 100 * n + 6_553);
  }
}
