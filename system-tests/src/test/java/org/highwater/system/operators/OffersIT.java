package org.highwater.system.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.core.json.QueryJson;
import org.highwater.lab.launch.Cluster;
import org.highwater.system.traffic.LiveLab;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What an operator with the default quota is offered where all traffic is sampled. */
class OffersIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  @Timeout(120)
  void noOfferWatchesNothingAndEachCanBeTaken() throws Exception {
    try (LiveLab lab = new LiveLab(directory, 1)) {
      lab.startSampledSwitch(2, 8);
      String token = Run.on(lab.cluster, "token issue ana --role operator").ok().out();
      String ana = "--token-file=" + Files.writeString(directory.resolve("ana"), token);

      assertThat(
              offers(
                  lab.cluster,
                  "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 25%",
                  ana))
          .isEmpty();
      assertThat(offers(lab.cluster, "SELECT dst_ip HAVING SUM(bytes) > 10 Gbps WITHIN 0.01%", ana))
          .isNotEmpty()
          .noneMatch(offer -> offer.contains("device"))
          .allSatisfy(offer -> Run.on(lab.cluster, "query add", offer, ana).ok());
    }
  }

  private static List<String> offers(Cluster cluster, String query, String token) {
    Run refused = Run.on(cluster, "query add --json", query, token).exits(ExitCodes.REFUSED);
    return QueryJson.readTree(refused.out().getBytes(UTF_8))
        .required("offer")
        .findValuesAsText("text");
  }
}
