package org.highwater.lab.chaos;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.highwater.core.json.QueryJson;
import org.highwater.lab.history.RecordFiles;
import org.highwater.language.QueryText;

/** Queries with windows, limits and thresholds by label, and the prefix list that they use. */
final class WindowQueries {
  private static final int LABELS = 32;

  private static final List<String> TEXTS =
      List.of(
          "SELECT dst_ip/16 HAVING SUM(bytes) > 1% OVER 30s WITHIN 20%",
          "SELECT dst_port WHERE proto = udp HAVING SUM(packets) > 2% OF matched OVER 1m WITHIN 20%",
          "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 OVER 20s WITHIN 25%",
          "SELECT src_ip/16 HAVING SUM(packets) > 0.5% WITHIN 20% LIMIT 5",
          "SELECT dst_ip@chaos HAVING SUM(bytes) > 0.5% OVER 20s WITHIN 20% LIMIT 10",
          "SELECT dst_ip@chaos HAVING SUM(bytes) > dst_ip@chaos.limit ELSE 10 Gbps WITHIN 20%",
          "SELECT src_ip@chaos HAVING SUM(bytes) > src_ip@chaos.limit ELSE 10 Gbps OVER 15s WITHIN 20%");

  private WindowQueries() {}

  static List<ObjectNode> all() {
    return TEXTS.stream()
        .map(text -> QueryJson.write(QueryText.parse(text).withName("window")))
        .toList();
  }

  /**
   * Each version has new labels in a new order, so a mix of two shows. Limits span three orders of
   * magnitude.
   */
  static ObjectNode nextList(Random random) {
    List<Integer> labels = new ArrayList<>(IntStream.range(0, LABELS).boxed().toList());
    Collections.shuffle(labels, random);
    int version = random.nextInt(1_000_000);
    ObjectNode body = RecordFiles.JSON.createObjectNode();
    ObjectNode entries = body.putObject("entries").put("::/0", "v6-" + version);
    ObjectNode limits = body.putObject("columns").putObject("limit");
    for (int i = 0; i < LABELS; i++) {
      int rank = labels.get(i);
      entries.put(8 * i + ".0.0.0/5", rank + "-" + version);
      limits.put(rank + "-" + version, (1 + rank * rank) + " Gbps");
    }
    return body;
  }
}
