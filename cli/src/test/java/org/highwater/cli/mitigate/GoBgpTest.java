package org.highwater.cli.mitigate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GoBgpTest {
  /** The fields are those of GoBGP 3 and 4. */
  @ParameterizedTest
  @ValueSource(strings = {"neighbor-ip", "peer-address"})
  void aPeersPathNeitherPassesForALocalOneNorHidesIt(String peerField) throws IOException {
    String listing =
        """
        {"203.0.113.8/32": [{"attrs": ["theirs"], "PEER": "192.0.2.2"}],
         "203.0.113.9/32": [{"attrs": ["ours"]}, {"attrs": ["theirs"], "PEER": "192.0.2.2"}]}"""
            .replace("PEER", peerField);
    Map<Route, JsonNode> local = new HashMap<>();
    GoBgp.readListing("ipv4", new ByteArrayInputStream(listing.getBytes(UTF_8)), local);

    Route ours = new Route("ipv4", List.of("203.0.113.9/32"));
    assertThat(local).containsOnlyKeys(ours);
    assertThat(local.get(ours)).hasToString("[\"ours\"]");
  }
}
