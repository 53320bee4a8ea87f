package org.highwater.coordinator.alert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.highwater.core.json.QueryJson;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Query;
import org.highwater.core.route.KeyTraffic;
import org.highwater.language.QueryText;
import org.highwater.state.message.AlertRule;
import org.highwater.state.message.AlertTrack;
import org.junit.jupiter.api.Test;

class PayloadsTest {
  /** A request that is refused is sent again for ever, and holds up the destination's others. */
  @Test
  void theLargestBatchIsWithinWhatMitigateReads() {
    String list = "l".repeat(64);
    Query query =
        QueryText.parse(
            ("SELECT src_ip@%s, dst_ip@%s, src_ip, dst_ip, src_port, dst_port, proto, device, in_if"
                    + " HAVING SUM(bytes) > 1%% WITHIN 10%% NAMED '%s'")
                .formatted(list, list, "😀".repeat(QueryJson.MAX_NAME_CHARS)));
    String label = "\"".repeat(PrefixList.MAX_LABEL_BYTES);
    String address = "ffff:".repeat(7) + "fffe/127";
    List<String> parts =
        List.of(label, label, address, address, "65535", "65535", "255", "1000000", "4294967295");
    AlertTrack.Builder track =
        AlertTrack.newBuilder().setKey(String.join(" ", parts)).addAllKeyParts(parts);
    track.setEstimate(1.23e18).setLower(1.23e18).setUpper(1.23e18).setThreshold(1.23e18);
    track.setTraffic("\"".repeat(KeyTraffic.MAX_BYTES));
    AlertRule rule =
        AlertRule.newBuilder().setNumber(1L << 45).setQuery(1L << 45).setOwner(list).build();
    // The batch's last rule may have firing alerts, leased ones, and twice as many that ended.
    int most = DeliveryQueue.BATCH_ALERTS + 4 * AlertTracker.MAX_KEYS + 2;
    List<Alert> alerts = Collections.nCopies(most, new Alert(rule, query, track.build(), true, 1));

    String body =
        Payloads.alertmanager(
                alerts, Map.of(1_000_000, list), "0".repeat(16), true, alert -> List.of(), 1)
            .toString();
    assertThat(body.getBytes(UTF_8).length).isLessThan(6 << 20);
  }
}
