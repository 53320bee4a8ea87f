package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Pages say when they are out of date, and stop saying so when they are not. */
class ConsoleOutageIT extends ConsoleLab {
  @Test
  void followUpsAreOverdueWithoutAMajority() throws IOException {
    browser.go("follow-up/" + heavy.id() + "?key=" + VICTIM);
    browser.clickButton("Submit the follow-ups");
    browser.await("five answers", () -> browser.texts(".follow-ups .badges").size() == 5);
    cluster.pause("coordinator-1", "coordinator-2");
    browser.await(
        "five warnings",
        () -> browser.texts(".follow-ups .badge").equals(Collections.nCopies(5, "overdue")));
    cluster.resume("coordinator-1", "coordinator-2");
    cluster.awaitHealthy();
    browser.awaitText(".follow-ups .badge.good", "ok");
  }

  @Test
  void aFailedReadIsRepeatedBeforeItsNextTurn() {
    // Destinations are read once for every six reads of the rules.
    browser.run(
        """
        const real = fetch;
        window.reads = [];
        window.fetch = (url, options) => {
          const what = url.split('/').pop();
          const fails = what === 'destinations' && !reads.includes(what);
          reads.push(what);
          return fails ? Promise.resolve(Response.json({ detail: 'cannot answer' }, { status: 500 })) : real(url, options);
        };
        """);
    browser.go("alerts");
    browser.awaitText(".empty", "No destinations");
    assertThat(browser.texts(".notice")).noneMatch(text -> text.contains("cannot answer"));
    assertThat(
            (Long)
                browser.run(
                    "return reads.slice(0, reads.lastIndexOf('destinations')).filter((what) => what === 'rules').length"))
        .isLessThan(4);
  }
}
