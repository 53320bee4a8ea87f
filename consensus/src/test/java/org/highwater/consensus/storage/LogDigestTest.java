package org.highwater.consensus.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.highwater.consensus.recovery.LogPosition;
import org.highwater.consensus.recovery.Trail;
import org.highwater.core.catalog.Receipt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogDigestTest {
  @TempDir Path directory;

  /** L-963. */
  @Test
  void aSnapshotKeepsWhatItTakesToCheckAnEarlierClaim() throws IOException {
    LogDigest own = new LogDigest();
    LogDigest other = new LogDigest();
    List.of(1, 3, 4).forEach(index -> add(own, index, "true"));
    List.of(1, 2).forEach(index -> add(other, index, "true"));
    own.saveTo(directory);
    assertThat(other.trail().claim())
        .get()
        .matches(LogDigest.load(directory, 4).trail()::contradicts);
  }

  /** Nodes lag, restart from any node's snapshot, and come from a release that saved no digest. */
  @Test
  void honestNodesNeverDiffer() throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      // Of the entries, 1 is a barrier and 2 to 9 are Raft's own.
      int[] kinds = random.ints(3_000, 0, 20 + random.nextInt(300)).toArray();
      int upgrade = random.nextInt(2) * 300;
      int[] applied = random.ints(5, 0, upgrade + 1).toArray();
      LogDigest[] nodes = new LogDigest[applied.length];
      for (int node = 0; node < nodes.length; node++) {
        nodes[node] = upgrade == 0 ? new LogDigest() : LogDigest.load(directory, applied[node]);
      }
      byte[] barrier = nodes[0].barrier();
      List<Trail.Claim> claimed = new ArrayList<>();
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
            add(nodes[node], index, "true");
          } else if (kinds[index] == 1) {
            nodes[node].passBarrier(
                new LogPosition(1, index), index > upgrade ? barrier : new byte[0]);
          }
        }
        nodes[node].trail().claim().ifPresent(claimed::add);
        assertThat(claimed).noneMatch(nodes[node].trail()::contradicts);
      }
    }
  }

  @Test
  void aLogWithOneOtherCommandDiffers() {
    assertThat(log(100, 20).contradicts(log(50, -1))).isTrue();
    assertThat(log(100, 55).contradicts(log(50, -1))).isFalse();
  }

  @Test
  void theAnchorsThatThePreviousFormatSavedChangeNoHash() throws IOException {
    LogDigest saved = new LogDigest();
    add(saved, 1, "true");
    saved.saveTo(directory);
    Files.writeString(
        directory.resolve("digest"),
        "1 1 1 0 " + "ab".repeat(32) + "\n",
        StandardOpenOption.APPEND);
    LogDigest loaded = LogDigest.load(directory, 1);
    add(loaded, 2, "true");
    assertThat(loaded.trail().claim()).isEqualTo(log(2, -1).claim());
  }

  @Test
  void anotherVerdictDiffersOnlyInEntriesAfterTheNonce() throws IOException {
    LogDigest one = new LogDigest();
    LogDigest other = new LogDigest();
    byte[] command = {7};
    one.add(new LogPosition(1, 1), command, new byte[] {1});
    other.add(new LogPosition(1, 1), command, new byte[] {2});
    byte[] barrier = one.barrier();
    one.passBarrier(new LogPosition(1, 2), barrier);
    other.passBarrier(new LogPosition(1, 2), barrier);
    assertThat(one.trail().claim()).isEqualTo(other.trail().claim());

    other.saveTo(directory);
    LogDigest loaded = LogDigest.load(directory, 2);
    assertThat(loaded.nonce()).isNotZero().isEqualTo(one.nonce());
    one.add(new LogPosition(1, 3), command, new byte[] {1});
    loaded.add(new LogPosition(1, 3), command, new byte[] {2});
    assertThat(one.trail().contradicts(loaded.trail())).isTrue();
  }

  /** L-971. */
  @Test
  void aReceiptCountsAgainstALogForAnotherCommandButNotForAnotherVerdict() throws IOException {
    LogDigest majority = new LogDigest();
    majority.passBarrier(new LogPosition(1, 1), majority.barrier());
    majority.saveTo(directory);
    LogDigest faulty = LogDigest.load(directory, 1);
    LogDigest lost = LogDigest.load(directory, 1);

    majority.add(new LogPosition(2, 2), new byte[] {7}, new byte[] {1});
    faulty.add(new LogPosition(2, 2), new byte[] {7}, new byte[] {2});
    lost.add(new LogPosition(2, 2), new byte[] {8}, new byte[] {1});
    for (LogDigest each : List.of(majority, faulty, lost)) {
      each.add(new LogPosition(2, 3), new byte[] {9}, new byte[] {1});
    }

    assertThat(majority.trail().contradicts(faulty.trail())).isTrue();
    assertThat(majority.trail().lacks(receiptOf(faulty))).isFalse();
    assertThat(majority.trail().lacks(receiptOf(lost))).isTrue();
  }

  private static Receipt receiptOf(LogDigest log) {
    Receipt plain = new Receipt(7, 2, 3, log.trail().claim().orElseThrow().numbers());
    return log.receiptKey().orElseThrow().seal(plain);
  }

  @Test
  void aLogWithANonceAndNoKeyKeepsItsNonceAndTakesTheFirstKeyOffered() throws IOException {
    Files.writeString(directory.resolve("digest"), "0\nfalse\n" + "ab".repeat(32) + "\nnonce 7\n");
    LogDigest upgraded = LogDigest.load(directory, 1);
    byte[] first = upgraded.barrier();
    byte[] second = upgraded.barrier();
    upgraded.passBarrier(new LogPosition(1, 2), new byte[] {0, 0, 0, 0, 9});
    assertThat(upgraded.receiptKey()).isEmpty();

    upgraded.passBarrier(new LogPosition(1, 3), first);
    upgraded.passBarrier(new LogPosition(1, 4), second);
    upgraded.saveTo(directory);

    LogDigest loaded = LogDigest.load(directory, 4);
    assertThat(loaded.nonce()).isEqualTo(7);
    assertThat(first).endsWith(loaded.receiptKey().orElseThrow().bytes());
    assertThat(loaded.barrier()).isEmpty();
  }

  /** O-951. A copy of the founder's disk must know the receipts of all that follows it. */
  @Test
  void aClustersFirstSnapshotHasItsKeyForGood() throws IOException {
    LogDigest founder = new LogDigest();
    founder.saveTo(directory);
    LogDigest loaded = LogDigest.load(directory, 1);
    loaded.passBarrier(new LogPosition(1, 2), loaded.barrier());
    assertThat(loaded.receiptKey())
        .isPresent()
        .isEqualTo(founder.receiptKey())
        .isNotEqualTo(new LogDigest().receiptKey());
  }

  private static Trail log(int last, int other) {
    LogDigest digest = new LogDigest();
    for (int index = 1; index <= last; index++) {
      add(digest, index, index == other ? "other" : "true");
    }
    return digest.trail();
  }

  private static void add(LogDigest digest, int index, String word) {
    digest.add(new LogPosition(1, index), (word + index).getBytes(UTF_8), new byte[] {1});
  }
}
