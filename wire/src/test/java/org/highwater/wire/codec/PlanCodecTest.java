package org.highwater.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.plan.Envelope;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListCondition;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Negations;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Range;
import org.highwater.core.query.Threshold;
import org.highwater.core.query.WideRange;
import org.highwater.wire.message.PlanEntry;
import org.highwater.wire.message.PlanUpdate;
import org.junit.jupiter.api.Test;

class PlanCodecTest {
  @Property(seed = "1")
  void aPlannedQueryComesOutAsItWentIn(@ForAll long seed) {
    PlannedQuery planned = randomQuery(new SplittableRandom(seed), 81, 7);

    assertThat(PlanCodec.decode(PlanCodec.encode(planned))).isEqualTo(planned);
  }

  /** The model of a switch is a map, which takes an update now and then. */
  @Property(tries = 100, seed = "1")
  void updatesBringASwitchOfAnyVersionToTheWholePlan(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Long, PlannedQuery> queries = new TreeMap<>();
    NavigableMap<Long, PlannedQuery> held = new TreeMap<>();
    long base = 1;
    long heldBase = 0;
    long heldVersion = 0;
    for (long version = 1; version < 30; version++) {
      if (random.nextInt(10) == 0) {
        // A restore begins a new base, and can lack queries that the switch has.
        base = version;
        queries.keySet().removeIf(number -> random.nextBoolean());
      }
      queries.remove(random.nextLong(16));
      long number = random.nextInt(8);
      queries.put(number, randomQuery(random, number, version));
      HashSecrets secrets = HashSecrets.of(random.nextLong());
      Plan plan =
          new Plan(version, base, 0, secrets, 9, new ArrayList<>(queries.values()), List.of());
      if (random.nextInt(3) == 0) {
        PlanUpdate update = PlanCodec.update(plan, heldBase, heldVersion);
        if (update.getSinceVersion() == 0) {
          held.clear();
        } else {
          assertThat(update.getEntriesCount()).isLessThanOrEqualTo((int) (version - heldVersion));
        }
        PlanCodec.dropRetired(held, update);
        update.getEntriesList().stream()
            .map(PlanCodec::decode)
            .forEach(q -> held.put(q.number(), q));
        heldBase = update.getBaseVersion();
        heldVersion = update.getVersion();

        assertThat(held).isEqualTo(queries);
        assertThat(PlanCodec.secrets(update)).isEqualTo(secrets);
      }
    }
  }

  @Test
  void aConstantOfALaterReleaseIsRefused() {
    ByteString entry =
        PlanEntry.newBuilder()
            .addKey(PlanEntry.Part.newBuilder().setField(Field.values().length))
            .build()
            .toByteString();

    assertThatThrownBy(() -> PlanCodec.decode(entry)).isInstanceOf(BadFrameException.class);
  }

  private static PlannedQuery randomQuery(SplittableRandom random, long number, long version) {
    List<KeyPart> key = some(random, () -> randomPart(random));
    Measure measure =
        oneOf(
            random,
            Measure.BYTES,
            Measure.PACKETS,
            Measure.distinct(some(random, () -> randomPart(random))));
    Query query =
        new Query(
            "",
            key,
            measure,
            randomFilter(random),
            oneOf(
                    random,
                    new Threshold[] {
                      Threshold.absolute(1), Threshold.shareOfTotal(1), Threshold.shareOfMatched(1)
                    })
                .withValue(random.nextDouble()),
            random.nextDouble(),
            random.nextDouble());
    return new PlannedQuery(
        number,
        query,
        new Measurement(
            random.nextLong(1L << 50),
            query.effectiveFilter(),
            key,
            measure,
            random.nextBoolean(),
            random.nextBoolean()),
        new Envelope(random.nextDouble(1e15), random.nextDouble(1e12))
            .withSpread(random.nextDouble(1, 4_000))
            .withCoarseSampling(random.nextBoolean())
            .withFullWindowNeeded(random.nextBoolean())
            .withFloorPart(random.nextBoolean() ? 0 : 0.8)
            .withEpsilonPart(random.nextBoolean() ? 1 : random.nextDouble(0.1, 1))
            .withReservation(
                random.nextInt(64_000), random.nextInt(1_000_000), random.nextInt(512)),
        random.nextLong(1L << 40),
        random.nextBoolean() ? PlannedQuery.STANDING : random.nextLong(1L << 40),
        random.nextLong(version + 1),
        version);
  }

  private static KeyPart randomPart(SplittableRandom random) {
    Field address = oneOf(random, Field.SRC_IP, Field.DST_IP);
    return oneOf(
        random,
        KeyPart.whole(oneOf(random, Field.values())),
        KeyPart.prefix(address, random.nextInt(33), random.nextInt(129)),
        KeyPart.label(address, "customers"));
  }

  private static Filter randomFilter(SplittableRandom random) {
    Supplier<Prefix> prefix =
        () -> {
          boolean v6 = random.nextBoolean();
          return new Prefix(
              v6, random.nextLong(), random.nextLong(), random.nextInt(v6 ? 129 : 33));
        };
    Supplier<ListCondition> condition =
        () ->
            new ListCondition(
                oneOf(random, Field.SRC_IP, Field.DST_IP),
                "list-" + random.nextInt(3),
                some(random, () -> "label " + random.nextInt(9)));
    return new Filter(
        some(random, prefix),
        some(random, prefix),
        some(random, () -> range(random, 1 << 16)),
        some(random, () -> range(random, 1 << 16)),
        some(random, () -> range(random, 1 << 8)),
        random.nextInt(256),
        random.nextInt(256),
        some(random, () -> range(random, 1 << 20)),
        Map.of(
            oneOf(random, Field.COLUMNS.toArray(Field[]::new)),
            List.of(new WideRange(random.nextLong(1L << 32), Field.IN_IF.max()))),
        some(random, condition),
        new Negations(
            some(random, prefix),
            some(random, prefix),
            random.nextInt(256),
            random.nextInt(256),
            some(random, condition)));
  }

  private static Range range(SplittableRandom random, int limit) {
    int low = random.nextInt(limit);
    return new Range(low, random.nextInt(low, limit));
  }

  private static <T> List<T> some(SplittableRandom random, Supplier<T> each) {
    return Stream.generate(each).limit(random.nextInt(4)).toList();
  }

  @SafeVarargs
  private static <T> T oneOf(SplittableRandom random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
