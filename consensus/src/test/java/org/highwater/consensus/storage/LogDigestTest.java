package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.highwater.consensus.recovery.LogPosition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogDigestTest {
  @TempDir Path directory;

  /** Nodes lag, restart from any node's snapshot, and come from a release that saved no digest. */
  @Test
  void honestNodesNeverDiffer() throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      // Of the entries, 0 is a revocation and 1 to 9 are Raft's own.
      int[] kinds = random.ints(3_000, 0, 20 + random.nextInt(300)).toArray();
      int upgrade = random.nextInt(2) * 300;
      int[] applied = random.ints(5, 0, upgrade + 1).toArray();
      LogDigest[] nodes = new LogDigest[applied.length];
      for (int node = 0; node < nodes.length; node++) {
        nodes[node] = upgrade == 0 ? new LogDigest() : LogDigest.load(directory, applied[node]);
      }
      byte[] barrier = nodes[0].barrier();
      List<Anchor> claimed = new ArrayList<>();
      for (int step = 0; step < 100; step++) {
        int node = random.nextInt(nodes.length);
        if (random.nextInt(25) == 0) {
          int sender = random.nextInt(nodes.length);
          Path state = Files.createDirectory(directory.resolve(seed + "-" + step));
          if (applied[sender] > upgrade || upgrade == 0 || random.nextBoolean()) {
            nodes[sender].saveTo(state);
          }
          applied[node] = applied[sender];
          nodes[node] = LogDigest.load(state, applied[node]);
        }
        for (int left = random.nextInt(30); left > 0 && applied[node] < 2_999; left--) {
          int index = ++applied[node];
          if (kinds[index] == 0 || kinds[index] > 9) {
            add(nodes[node], index, "true", kinds[index] == 0);
          } else if (kinds[index] == 1) {
            boolean anyRevoked = Arrays.stream(kinds, 1, index).anyMatch(kind -> kind == 0);
            nodes[node].passBarrier(
                new LogPosition(1, index), index > upgrade ? barrier : new byte[0], anyRevoked);
          }
        }
        nodes[node].latest().ifPresent(claimed::add);
        for (Anchor anchor : claimed) {
          assertThat(nodes[node].mayHold(anchor)).isEqualTo(applied[node] >= anchor.index());
          assertThat(nodes[node].contradicts(anchor)).isFalse();
        }
      }
    }
  }

  @Test
  void aLogWithoutTheRevocationDiffers() {
    assertThat(log(100, -1, -1).contradicts(log(50, 50, -1).latest().orElseThrow())).isTrue();
  }

  @Test
  void soDoesOneThatHasItInTheSamePlaceAfterAForgedCommand() {
    assertThat(log(100, 50, 20).contradicts(log(50, 50, -1).latest().orElseThrow())).isTrue();
  }

  @Test
  void andOneThatIsForgedOnlyAfterIt() {
    assertThat(log(900, 50, 55).contradicts(log(60, 50, -1).latest().orElseThrow())).isTrue();
  }

  @Test
  void nodesThatWereUpgradedAtOtherEntriesCanCompareTheirHashes() throws IOException {
    LogDigest sound = LogDigest.load(directory, 3);
    LogDigest misled = LogDigest.load(directory, 7);
    byte[] barrier = sound.barrier();
    for (LogDigest digest : List.of(sound, misled)) {
      digest.passBarrier(new LogPosition(1, 10), barrier, false);
      add(digest, 11, digest.equals(sound) ? "true" : "forged", false);
      add(digest, 12, "true", true);
    }
    assertThat(misled.contradicts(sound.latest().orElseThrow())).isTrue();
  }

  private static LogDigest log(int last, int revocation, int forged) {
    LogDigest digest = new LogDigest();
    for (int index = 1; index <= last; index++) {
      add(digest, index, index == forged ? "forged" : "true", index == revocation);
    }
    return digest;
  }

  private static void add(LogDigest digest, int index, String word, boolean revokes) {
    digest.add(new LogPosition(1, index), (word + index).getBytes(UTF_8), revokes);
  }
}
