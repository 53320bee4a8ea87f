package org.highwater.aggregation.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.aggregation.store.Arena;
import org.highwater.aggregation.store.ChunkPool;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Query;
import org.highwater.wire.frame.BlockBuilder;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.KeyLayout;
import org.junit.jupiter.api.Test;

/** Batches and merges each choose their own number of partitions, and must still agree. */
class PartitionTest {
  private static final long EPOCH = 20;
  private static final List<String> KEYS = List.of("['src_ip']", "['src_ip', 'dst_ip']");

  @Property(tries = 30)
  void everyRowIsInOnePartitionWithAllOtherRowsOfItsKey(@ForAll long seed) {
    Random random = new Random(seed);
    Schema schema = new Schema(plan(seed), EPOCH);
    long[] written = new long[KEYS.size()];
    List<RowBatch> batches = new ArrayList<>();
    for (int rows : new int[] {5, 100, 20_000}) {
      batches.add(batch(schema, rows, written, random));
    }
    assertThat(batches.get(0).partitions(0)).isOne();
    assertThat(batches.get(2).partitions(0)).isGreaterThan(4);

    int partitions = 1 << random.nextInt(7);
    for (int measurement = 0; measurement < KEYS.size(); measurement++) {
      Map<List<Long>, Integer> partitionOfKey = new HashMap<>();
      long read = 0;
      for (int partition = 0; partition < partitions; partition++) {
        Runs runs = new Runs(schema, measurement, partition, partitions);
        for (RowBatch batch : batches) {
          for (runs.openRows(batch); runs.next(); ) {
            for (int at = runs.from; at < runs.to; at += runs.keyWords() + 1) {
              read += Runs.valueAt(runs.words, at, runs.keyWords());
              Integer before = partitionOfKey.put(keyAt(runs, at), partition);
              assertThat(before == null || before == partition).isTrue();
            }
          }
        }
      }
      assertThat(read).isEqualTo(written[measurement]);
    }
  }

  @Test
  void rowsThatWerePartitionedByAnotherSecretAreDecodedAgain() {
    Schema schema = new Schema(plan(1), EPOCH);

    assertThat(schema.covers(plan(1), EPOCH)).isTrue();
    assertThat(schema.covers(plan(2), EPOCH)).isFalse();
  }

  private static List<Long> keyAt(Runs runs, int at) {
    return runs.keyWords() == 0
        ? List.of(runs.words[at] >>> 32)
        : Arrays.stream(runs.words, at, at + runs.keyWords()).boxed().toList();
  }

  /** In a small batch some amounts pass 32 bits, so that one key has rows of two shapes. */
  private static RowBatch batch(Schema schema, int rows, long[] written, Random random) {
    RowWriter writer = new RowWriter(schema);
    FrameBuilder frames = new FrameBuilder((epoch, frame, last) -> writer.add(0, frame));
    frames.open(EPOCH);
    for (int measurement = 0; measurement < KEYS.size(); measurement++) {
      KeyLayout layout = schema.layout(measurement);
      BlockBuilder block = new BlockBuilder();
      for (int row = 1; row <= rows; row++) {
        long key = random.nextInt(300);
        long amount = 1 + random.nextLong(rows < 1_000 ? 1L << 33 : 1_000);
        if (key % 5 == 0) {
          block.addV6(layout, key, 1, key, 2, 0, amount);
        } else {
          block.addV4(layout, (key << 32) | key, 0, amount);
        }
        written[measurement] += amount;
        if (block.size() > BlockBuilder.FULL_BYTES || row == rows) {
          frames.add(measurement + 1, block, 1, null);
        }
      }
    }
    frames.seal(new EpochTrailer(1, 1, 0, 0, 1));
    return requireNonNull(writer.finish(new Arena(new ChunkPool(Long.MAX_VALUE))));
  }

  private static Plan plan(long secret) {
    List<PlannedQuery> queries = new ArrayList<>();
    for (String key : KEYS) {
      String json =
          "{'key': %s, 'measure': 'bytes', 'threshold': {'absolute': 9}, 'epsilon': 0.5, 'name': 'q'}";
      Query query = QueryJson.parse(json.formatted(key).replace('\'', '"').getBytes(UTF_8));
      int id = queries.size() + 1;
      Measurement measurement =
          new Measurement(id, query.filter(), query.key(), query.measure(), false, false);
      queries.add(new PlannedQuery(id, query, measurement, new Envelope(1, 1), EPOCH, EPOCH, 1, 1));
    }
    return new Plan(1, 1, 0, secret, 1, queries);
  }
}
