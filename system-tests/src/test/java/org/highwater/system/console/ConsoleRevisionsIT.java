package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.highwater.client.SavedQuery;
import org.highwater.language.QueryText;
import org.highwater.system.traffic.FlowCache;
import org.highwater.system.traffic.LiveLab;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The console of a network whose only switch waits for flow exports, so every first answer is
 * empty.
 */
class ConsoleRevisionsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  @Timeout(180)
  void liveViewsShowTheNewestAnswerThatHasTheDelayedSwitch() throws Exception {
    try (Browser browser = new Browser();
        LiveLab lab = new LiveLab(directory, 1)) {
      FlowCache.feeding(lab, directory).add(40, 40, System.currentTimeMillis(), Long.MAX_VALUE);
      SavedQuery floods =
          lab.client.submit(
              QueryText.parse("SELECT dst_ip HAVING bytes > 10 Gbps WITHIN 10% NAMED 'floods'"));
      browser.open(lab.cluster.apis().get(0) + "/#token=" + lab.cluster.token());
      browser.awaitText(".queries", "Gbps\n4× threshold");
      browser.screenshot("revisions-queries");
      assertThat(browser.texts(".queries .badges")).containsExactly("revised");

      browser.go("queries/" + floods.id());
      browser.awaitText(".keys", "203.0.113.40");
      browser.awaitText(".notice", "only in revisions");
      browser.awaitText(".reading", "threshold 10 Gbps");
      browser.screenshot("revisions-query");
      assertThat(browser.texts("main").get(0)).doesNotContain("No data", "Overdue");

      browser.go("fleet");
      browser.awaitText(".facts", "for its exports");
      browser.awaitText("main", "All is well");
      assertThat(browser.scriptErrors()).isEmpty();
    }
  }
}
