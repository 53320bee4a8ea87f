package org.highwater.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Release 0.2.0 takes a durability mark with a field that it does not know for no mark. */
class MarkFieldsTest {
  private static final int NUMBERS_BYTES = 40;

  /** L-5602. */
  @Test
  void aMarkHasOnlyTheFieldsThatTheLastReleaseReads() throws IOException {
    byte[] mark = new SimulatedCluster(3, 1).machines.getFirst().image().mark().orElseThrow();
    JsonNode holder =
        new ObjectMapper().readTree(Arrays.copyOfRange(mark, NUMBERS_BYTES, mark.length));

    assertFields(holder, "table", "offsets", "caughtUp", "unbroken", "timeOffsetMs");
    assertFields(holder.at("/offsets/b"), "run", "atLeastMs", "atMs");
    assertFields(holder.at("/caughtUp"), "disk", "start", "ended");
    assertFields(holder.at("/table"), "cluster", "name", "own", "condition", "runs", "locations");
    assertFields(holder.at("/table/cluster"), "id", "seats");
    assertFields(holder.at("/table/locations/a"), "run", "address");
  }

  private static void assertFields(JsonNode object, String... names) {
    assertThat(object.fieldNames()).toIterable().containsExactlyInAnyOrder(names);
  }
}
