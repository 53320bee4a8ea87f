package org.highwater.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.RecordSource;
import org.junit.jupiter.api.Test;

/** Checks the generated links against what was measured on two short traces of a real one. */
class BackboneLinkTest {
  private static final Workload WORKLOAD = Workload.parse("backbone,seed=1");

  private record Pair(long src, long dst) {}

  /** The positions of each address pair's packets in one epoch of a switch. */
  private static Map<Pair, List<Integer>> positions(int id) throws Exception {
    Map<Pair, List<Integer>> positions = new HashMap<>();
    RecordBatch batch = new RecordBatch();
    int position = 0;
    try (RecordSource source = WORKLOAD.source(id, 7, 7)) {
      for (source.read(batch); batch.size > 0; source.read(batch)) {
        for (int row = 0; row < batch.size; row++) {
          Pair pair = new Pair(batch.srcLow[row], batch.dstLow[row]);
          positions.computeIfAbsent(pair, unused -> new ArrayList<>()).add(position++);
        }
      }
    }
    return positions;
  }

  private static List<Long> pairsBySource(int id) throws Exception {
    return positions(id).keySet().stream()
        .collect(Collectors.groupingBy(Pair::src, Collectors.counting()))
        .values()
        .stream()
        .sorted((a, b) -> Long.compare(b, a))
        .toList();
  }

  @Test
  void mostPairsHaveOnePacketAndMostRepeatsComeSoon() throws Exception {
    for (int id = 0; id < 3; id++) {
      List<List<Integer>> pairs = List.copyOf(positions(id).values());
      List<Integer> gaps = new ArrayList<>();
      for (List<Integer> pair : pairs) {
        for (int i = 1; i < pair.size(); i++) {
          gaps.add(pair.get(i) - pair.get(i - 1));
        }
      }
      double lone = pairs.stream().filter(pair -> pair.size() == 1).count();
      assertThat(lone / pairs.size()).isBetween(0.83, 0.88);
      double repeats = gaps.size();
      assertThat(gaps.stream().filter(gap -> gap == 1).count() / repeats).isBetween(0.20, 0.38);
      assertThat(gaps.stream().filter(gap -> gap <= 100).count() / repeats).isBetween(0.73, 0.83);
      long tenth = WORKLOAD.records(id, 7) / 10;
      assertThat(
              pairs.stream()
                  .filter(pair -> pair.size() > 1 && pair.size() < 10)
                  .mapToInt(pair -> pair.get(pair.size() - 1) - pair.get(0) <= tenth ? 1 : 0)
                  .average()
                  .orElseThrow())
          .isGreaterThan(0.9);
    }
  }

  @Test
  void twoSourcesOwnMostPairsOfASweptLink() throws Exception {
    List<Long> pairs = pairsBySource(1);
    double all = pairs.stream().mapToLong(Long::longValue).sum();
    assertThat((pairs.get(0) + pairs.get(1)) / all).isBetween(0.62, 0.68);
  }

  @Test
  void mostSourcesOfAnAccessLinkHaveOneDestination() throws Exception {
    List<Long> pairs = pairsBySource(2);
    assertThat(pairs.stream().filter(count -> count == 1).count())
        .isGreaterThan(pairs.size() * 9L / 10);
  }
}
