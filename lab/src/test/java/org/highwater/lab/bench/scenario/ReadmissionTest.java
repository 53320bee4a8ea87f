package org.highwater.lab.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.List;
import org.highwater.client.SavedQuery;
import org.highwater.lab.bench.drive.Submission;
import org.highwater.lab.bench.drive.Submission.Purpose;
import org.junit.jupiter.api.Test;

class ReadmissionTest {
  private static final int REFUSED = -1;

  @Test
  void fourOfFiveEqualQueriesAreTooFew() {
    assertThat(passes(costing(9, 9, 9, 9, 9), costing(9, 9, 9, 9, REFUSED))).isFalse();
  }

  @Test
  void oneDearQueryCountsForItsCost() {
    assertThat(
            passes(
                costing(1, 1, 1, 1, 1, 1, 1, 1, 1, 9), costing(1, 1, 1, 1, 1, 1, 1, 1, 1, REFUSED)))
        .isFalse();
  }

  @Test
  void cheapQueriesMayLoseTheirRoomToDearerOnes() {
    assertThat(passes(costing(50, 1, 1), costing(52, REFUSED, REFUSED))).isTrue();
  }

  @Test
  void aLargeQueryMayJustMissItsRoomButNotByATenthOfTheWhole() {
    assertThat(passes(costing(80, 20), List.of(submission(80), refusal(20, 17)))).isTrue();
    assertThat(passes(costing(80, 20), List.of(submission(80), refusal(20, 14)))).isFalse();
  }

  @Test
  void laterQueriesThatFitDoNotHideALoss() {
    List<Submission> again = List.of(submission(50), refusal(30, 28), submission(20));
    assertThat(passes(costing(50, 30, 20), again)).isFalse();
  }

  @Test
  void aQueryThatHadRoomMustNotBeRefused() {
    assertThat(passes(costing(80, 20), List.of(submission(80), refusal(20, 25)))).isFalse();
  }

  @Test
  void nothingIsShownIfNoneFitted() {
    assertThat(passes(costing(), costing())).isFalse();
  }

  private static boolean passes(List<Submission> first, List<Submission> again) {
    return Readmission.check(first, again).passed();
  }

  private static List<Submission> costing(int... counters) {
    return Arrays.stream(counters).mapToObj(ReadmissionTest::submission).toList();
  }

  private static Submission refusal(int needed, int available) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("budget", "counters").put("needed", needed).put("available", available);
    return new Submission(Purpose.PROBE, 0, null, 0, null, 422, json);
  }

  private static Submission submission(int counters) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    if (counters == REFUSED) {
      return new Submission(Purpose.PROBE, 0, null, 0, null, 422, json.put("budget", "counters"));
    }
    json.putObject("cost").put("counters", counters);
    return new Submission(Purpose.PROBE, 0, null, 0, new SavedQuery("q", 0, json), 201, null);
  }
}
