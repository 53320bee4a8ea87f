package org.highwater.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.alert.ModelRoutes.prefix;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Prefix;
import org.highwater.state.message.AlertRule;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rules for /24s and /16s have random windows, filters and thresholds, and are paused, removed and
 * cancelled during floods on a few /24s and hosts. {@code -Dhighwater.seeds=N} plays more.
 */
@Tag("slow")
class RandomRuleChangesTest {
  private static final Prefix SPARED = prefix("203.0.0.0/16");
  private static final Prefix CARPETED = prefix("203.1.0.0/16");
  private static final int EVER = 1_000;

  private Random random;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("highwater.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void floodsOnItsPartsNeverDropANetworkAndACarpetOnAnotherDoes(int seed, @TempDir Path directory)
      throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    try (ModelRoutes model = new ModelRoutes(directory, seed)) {
      int networkWindow = any(1, 1, 3, 6);
      boolean isAlike = random.nextBoolean();
      int blockWindow = isAlike ? networkWindow : any(1, 3, 6);
      String where = isAlike || random.nextBoolean() ? "" : " WHERE dst_ip IN 203.0.0.0/8";
      int blockGbps = isAlike ? any(20, 20, 200) : 20;
      model.query("dst_ip", 10, networkWindow);
      PlannedQuery hostsOfBlocks = model.query("dst_ip" + where, 10, blockWindow);
      PlannedQuery blocks = model.query("dst_ip/24" + where, blockGbps, blockWindow);
      AlertRule forBlocks = model.rule(blocks, any(1, 3), any(1, 12, 180));
      AlertRule forNetworks =
          model.rule(model.query("dst_ip/16", 40, networkWindow), 1, any(1, 12, 180));
      model.routerDelayEpochs = any(0, 0, 2);
      int leaderEpochs = any(3, 7, EVER);
      model.changesLeader = epoch -> epoch % leaderEpochs == 0;

      // Two blocks below their threshold are a flood that only the network's rule is meant for.
      int start = 8;
      int end = start + any(7, 10, EVER);
      for (int block = blockGbps == 20 ? any(1, 2, 3) : 1; block > 0; block--) {
        double gbps = blockGbps == 20 ? random.nextDouble(200, 400) : random.nextDouble(60, 180);
        model.flood("203.0." + block + ".0/24", gbps, any(0, ModelRoutes.ROUTER), start, end);
      }
      model.flood(SPARED.toString(), any(0, 10, 25), 0, 0, EVER);
      model.flood("203.0.77.9", any(0, 9, 80), 0, start, start + any(3, EVER));

      int changed = start + 6 + model.routerDelayEpochs + random.nextInt(6);
      model.runThrough(changed);
      int change = random.nextInt(5);
      switch (change) {
        case 0 -> model.remove(forBlocks);
        case 1 -> model.setPaused(forBlocks, true);
        case 2 -> model.cancel(hostsOfBlocks);
        // A cancelled query can show only the floods that it has listed.
        case 3 -> {
          if (blockGbps == 20) {
            model.cancel(blocks);
          }
        }
        default -> model.setPaused(forNetworks, true);
      }
      model.runThrough(changed + 4);
      model.setPaused(forNetworks, false);

      model.flood(CARPETED.toString(), 120 + 1.1 * blockGbps, 0, changed + 5, EVER);
      model.runThrough(
          changed + 4 + Math.max(networkWindow, blockWindow) + model.routerDelayEpochs);
      assertThat(model.routes()).contains(CARPETED);
      model.runThrough(40);
      assertThat(model.announcements).noneMatch(route -> route.prefix().equals(SPARED));
    }
  }

  private int any(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
