package org.highwater.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.highwater.core.catalog.Receipt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrailTest {
  /** Nodes lag, restart, and begin with no trail. Terms are short or long. */
  @ParameterizedTest(name = "from snapshots: {0}")
  @ValueSource(booleans = {false, true})
  void nodesOfOneLogNeverDiffer(boolean inFull) {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      List<Trail.Step> log = new ArrayList<>();
      int termLength = seed % 2 == 0 ? 5 : 2_000;
      for (long index = 2, term = 1; log.size() < 6_000; index += 1 + random.nextInt(2)) {
        term += random.nextInt(termLength) == 0 ? 1 : 0;
        log.add(new Trail.Step(term, index, random.nextLong()));
      }
      Trail[] nodes = {Trail.ofANewCluster(), Trail.ofANewCluster(), new Trail()};
      int[] next = {0, 0, random.nextInt(500)};
      for (int round = 0; round < 300; round++) {
        int node = random.nextInt(nodes.length);
        for (int left = random.nextInt(100); left > 0 && next[node] < log.size() - 1; left--) {
          nodes[node].add(log.get(next[node]++));
          nodes[node].pass(log.get(next[node]).index() - 1 - random.nextInt(2));
        }
        if (random.nextInt(80) == 0) {
          nodes[node] = inFull ? fromSnapshot(nodes[node]) : restarted(nodes[node]);
        }
        for (Trail other : nodes) {
          assertThat(other.contradicts(nodes[node])).isFalse();
          assertThat(nodes[node].claimUpTo(random.nextInt(9_000)).filter(other::contradicts))
              .isEmpty();
        }
      }
    }
  }

  @Test
  void otherCommandsInTheSameTermDifferHoweverLongAgo() {
    Trail alone = restarted(go(common(), 2, 11, 20, 1));
    Trail cluster = go(common(), 2, 11, 10_000, 0);
    assertThat(alone.contradicts(cluster.claim().orElseThrow())).isTrue();
    go(cluster, 3, 10_001, 10_010, 0);
    assertThat(restarted(cluster).contradicts(alone.claim().orElseThrow())).isTrue();
    assertThat(alone.contradicts(cluster.claimUpTo(20).orElseThrow())).isTrue();
  }

  @Test
  void aLaterTermOnAShorterLogContradictsTheCluster() {
    Trail alone = go(common(), 5, 11, 20, 1);
    Trail cluster = go(go(common(), 2, 11, 50, 0), 3, 51, 60, 0);
    assertThat(alone.contradicts(cluster.claim().orElseThrow())).isTrue();
    assertThat(cluster.contradicts(alone.claim().orElseThrow())).isTrue();
  }

  @Test
  void otherRecentCommandsWithinOneLeadersTermAreAContradiction() {
    assertThat(go(common(), 1, 11, 20, 1).contradicts(go(common(), 1, 11, 30, 0))).isTrue();
  }

  @Test
  void aCommandWhereThisNodeAppliedNoneIsAContradiction() {
    Trail alone = common();
    alone.pass(12);
    assertThat(alone.contradicts(go(common(), 2, 12, 12, 0).claim().orElseThrow())).isTrue();
  }

  /** T-702. */
  @Test
  void aReceiptShowsAnotherLogEvenIfItsTermBeganAlike() {
    Trail own = go(common(), 2, 11, 100, 0);
    assertThat(restarted(own).lacks(receiptOf(go(common(), 2, 11, 20, 1)))).isTrue();
    assertThat(own.lacks(receiptOf(go(common(), 2, 11, 11, 1)))).isTrue();
    assertThat(own.lacks(receiptOf(go(common(), 1, 11, 20, 0)))).isTrue();
    Trail later = go(go(common(), 2, 11, 15, 0), 2, 16, 20, 1);
    assertThat(own.lacks(receiptOf(later))).isTrue();
  }

  /** L-963. Raft's own entries lie where the lost commands did. */
  @ParameterizedTest(name = "the old log grows to entry {0}")
  @ValueSource(longs = {100, 10_000})
  void aReceiptForATermsLastCommandsShowsAnotherLogAfterASnapshot(long end) {
    Trail own = fromSnapshot(go(common(), 2, 15, end, 0));
    assertThat(own.lacks(receiptOf(go(common(), 1, 11, 12, 0)))).isTrue();
    assertThat(own.lacks(receiptOf(common()))).isFalse();
  }

  /** L-963. */
  @Test
  void aReceiptWhoseTermBeganAlikeShowsAnotherLogAfterASnapshot() {
    Trail own = fromSnapshot(go(common(), 2, 11, 100, 0));
    assertThat(own.lacks(receiptOf(go(go(common(), 2, 11, 15, 0), 2, 16, 20, 1)))).isTrue();
    assertThat(own.lacks(receiptOf(go(common(), 2, 11, 20, 0)))).isFalse();
  }

  @Test
  void damageToASnapshotsTrailAccusesNobody() {
    Trail own = go(common(), 2, 15, 20, 0);
    byte[] bytes = own.encodeInFull();
    for (int at = 0; at < bytes.length; at++) {
      byte[] flipped = bytes.clone();
      flipped[at] ^= (byte) 0x81;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, at))) {
        assertThat(List.of(own, common())).noneMatch(Trail.decode(damaged)::contradicts);
      }
    }
  }

  /** PF-821. */
  @Test
  void aNewLeadersFirstEntryIsNoSignOfAnOldLog() {
    Trail leader = common();
    leader.pass(11);
    assertThat(common().lacks(receiptOf(leader))).isFalse();
    assertThat(leader.lacks(new Receipt(7, 2, 11, List.of()))).isFalse();
    assertThat(leader.lacks(new Receipt(7, 2, 12, List.of()))).isTrue();
    assertThat(common().lacks(receiptOf(go(leader, 2, 12, 12, 0)))).isTrue();
  }

  private static Receipt receiptOf(Trail trail) {
    return new Receipt(7, 2, trail.through(), trail.claim().orElseThrow().numbers());
  }

  @Test
  void aDamagedTrailSaysNothing() {
    byte[] bytes = common().encode();
    assertThat(Trail.decode(Arrays.copyOf(bytes, 500)).claim()).isEqualTo(common().claim());
    for (int at = 0; at < bytes.length; at++) {
      byte[] flipped = bytes.clone();
      flipped[at] ^= 1;
      assertThat(Trail.decode(flipped).claim()).isEmpty();
      assertThat(Trail.decode(Arrays.copyOf(bytes, at)).claim()).isEmpty();
    }
  }

  private static Trail common() {
    return go(Trail.ofANewCluster(), 1, 2, 10, 0);
  }

  private static Trail restarted(Trail trail) {
    return Trail.decode(trail.encode());
  }

  private static Trail fromSnapshot(Trail trail) {
    return Trail.decode(trail.encodeInFull());
  }

  private static Trail go(Trail trail, long term, long from, long to, long branch) {
    for (long index = from; index <= to; index++) {
      trail.add(new Trail.Step(term, index, 2 * index + branch));
    }
    return trail;
  }
}
