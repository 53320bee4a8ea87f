package org.highwater.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MemberConcernsTest {
  /** O-105. An earlier release tells as little as it does of d. */
  @Test
  void aReachableMemberNeedsAttentionIfItIsOutOfTheLogOrShortOfRoom() throws IOException {
    String status =
        """
        {"ready": true, "coordinators": [
          {"name": "a", "reachable": true, "in_log": true, "disk_room": "ample"},
          {"name": "b", "reachable": true, "in_log": false, "disk_room": "ample"},
          {"name": "c", "reachable": true, "in_log": true, "disk_room": "no_revisions"},
          {"name": "d", "reachable": true}]}""";
    assertThat(StatusCommand.concerns(new JsonMapper().readTree(status)))
        .containsExactly(
            "b is out of the log: its /readyz says why", "c's disk has room for no revisions");
  }
}
