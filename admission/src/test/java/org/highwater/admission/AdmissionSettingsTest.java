package org.highwater.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.highwater.core.catalog.Member;
import org.highwater.core.time.TimeBudget;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AdmissionSettingsTest {
  /** If a site of two is lost, the lone one may have two thirds of the reports, and not a third. */
  @Test
  @ExpectedToFail(
      value = "K-3032: admission takes every aggregator to have an equal share",
      withExceptions = AssertionError.class)
  void whatIsReservedInSitesOfTwoTwoAndOneFitsTheLoneAggregator() {
    List<Member> members =
        IntStream.range(0, 5)
            .mapToObj(at -> new Member("hw" + at, "", "", "", "", true, true, "site-" + at % 3))
            .toList();

    assertThat(AdmissionSettings.withHeadroom(2).reportsWithinDeadline(members))
        .isLessThanOrEqualTo(TimeBudget.DEFAULT.capacityOfOneMerge(5, 8, 2) / 2);
  }
}
