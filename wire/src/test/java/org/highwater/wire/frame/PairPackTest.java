package org.highwater.wire.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.highwater.core.bound.PairSampling;
import org.highwater.core.flow.Hashing;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.Messages;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class PairPackTest {
  private static final List<KeyLayout> KEYS =
      Stream.of(
              List.of(KeyPart.whole(Field.SRC_IP)),
              List.of(KeyPart.whole(Field.DST_IP)),
              List.of(KeyPart.whole(Field.PROTO)),
              Arrays.stream(Field.values())
                  .map(KeyPart::whole)
                  .filter(KeyPart::isInHeader)
                  .toList())
          .map(KeyLayout::new)
          .toList();

  private record Slots(int count) implements PairPacker.Slots {
    @Override
    public long id(int slot) {
      return 7L * slot + 3;
    }

    @Override
    public PairSampling sampling(int slot) {
      return PairSampling.of(slot % 5 == 4);
    }

    @Override
    public int level(int slot) {
      return slot * 37 % (PairSampling.MAX_LEVEL + 1);
    }
  }

  private record AlikeSlots(int count) implements PairPacker.Slots {
    @Override
    public long id(int slot) {
      return slot;
    }

    @Override
    public PairSampling sampling(int slot) {
      return PairSampling.COMPACT;
    }

    @Override
    public int level(int slot) {
      return 0;
    }
  }

  @Test
  @Tag("slow")
  void everyPairComesOutAsItWentIn() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<String> sent = new ArrayList<>();
      List<String> read = new ArrayList<>();
      Slots slots = new Slots(1 + random.nextInt(seed % 3 == 0 ? 10 : 400));
      for (byte[] message : frames(random, slots, sent)) {
        assertThat(message.length).isLessThanOrEqualTo(Messages.MAX_UPSTREAM_BYTES);
        read.addAll(read(message));
      }
      Collections.sort(sent);
      Collections.sort(read);
      assertThat(read).as("seed %d", seed).isEqualTo(sent);
    }
  }

  /** Real IPv6 keys share long prefixes, within which a sweep must still move on. */
  @Test
  void runsPackSkewedKeysMoreTightlyThanWholeBatches() {
    assertThat(bytesOfSkewedKeys(true)).isLessThan(bytesOfSkewedKeys(false) * 95 / 100);
  }

  private static int bytesOfSkewedKeys(boolean inRuns) {
    SplittableRandom random = new SplittableRandom(1);
    Slots slots = new Slots(1);
    PairPacker packer = new PairPacker();
    List<EncodedPack> packs = new ArrayList<>();
    RecordBatch batch = new RecordBatch();
    packer.setCapacity(2 * PairPacker.CAPACITY);
    for (int pair = 0; pair < 200_000; pair++) {
      long host = Hashing.scramble((long) Math.pow(100_000, random.nextDouble()));
      boolean v6 = (host & 7) == 0;
      batch.size = 0;
      batch.add(
          0,
          v6 ? 0x2001L << 48 : 0,
          v6 ? host : host >>> 40,
          0,
          0,
          Header.of(v6, 0, 0, 0, 0),
          1,
          1);
      packer.add(
          0, KEYS.get(0), batch, 0, slots.sampling(0), slots.sampling(0).coupon(random.nextLong()));
      while (packer.isFull()) {
        if (inRuns) {
          packs.add(packer.takeRun(slots));
        } else {
          packer.takeAll(slots, packs::add);
        }
      }
    }
    packer.takeAll(slots, packs::add);
    return packs.stream().mapToInt(EncodedPack::bytes).sum();
  }

  @Test
  void aBandHasOnlyPairsThatItsFloorLevelCutsOff() {
    Slots slots = new Slots(2);
    PairPacker packer = fullPacker(slots);
    List<EncodedPack> packs = new ArrayList<>();

    packer.takeBands(slots, 192, packs::add);

    assertThat(packer.waiting()).isLessThan(PairPacker.CAPACITY / 4);
    assertThat(packs).hasSizeGreaterThan(4);
    for (EncodedPack pack : packs) {
      UnpackedPairs pairs = unpack(pack.encoded);
      assertThat(pairs.measurements()).isOne();
      assertThat(pairs.id(0)).isEqualTo(slots.id(pack.band().slot()));
      assertThat(pairs.level(0)).isEqualTo(slots.level(pack.band().slot()));
      long floor = PairSampling.COMPACT.cut(pack.band().floorLevel());
      assertThat(IntStream.range(0, pairs.first(1))).allMatch(pair -> pairs.coupon(pair) >= floor);
    }
  }

  @Test
  void aReaderThatKnowsACutGetsExactlyThePairsBelowIt() {
    Slots slots = new Slots(3);
    List<byte[]> messages = new ArrayList<>();
    FrameBuilder frames = new FrameBuilder((epoch, message, last) -> messages.add(message));
    fullPacker(slots).takeAll(slots, frames::add);
    frames.flush();
    long cut = PairSampling.COMPACT.cut(slots.level(1) + 40);
    List<String> below = read(messages.getFirst());
    below.removeIf(
        pair ->
            pair.startsWith(slots.id(1) + " ") && Long.parseLong(pair.split(" ", -1)[3]) >= cut);

    Frame frame = Frame.fromSwitch(messages.getFirst());

    assertThat(read(frame.pairs(id -> id == slots.id(1) ? cut : Long.MAX_VALUE)))
        .isEqualTo(below)
        .hasSizeBetween(3_000, 3_600);
  }

  private static PairPacker fullPacker(Slots slots) {
    SplittableRandom random = new SplittableRandom(1);
    PairPacker packer = new PairPacker();
    RecordBatch batch = new RecordBatch();
    while (!packer.isFull()) {
      int slot = random.nextInt(slots.count());
      PairSampling sampling = slots.sampling(slot);
      long hash = random.nextLong(sampling.hashCut(slots.level(slot))) << 2;
      batch.size = 0;
      batch.add(0, 0, random.nextInt(2_000), 0, 0, Header.of(false, 0, 0, 0, 0), 1, 1);
      packer.add(slot, KEYS.get(0), batch, 0, sampling, sampling.coupon(hash));
    }
    return packer;
  }

  /** Of 1,000 coupons below a cut, each has about 8.5 bits less to tell than one alone. */
  @Test
  void theCouponsOfOneKeyAreCodedAsASet() {
    SplittableRandom random = new SplittableRandom(1);
    long[] hashes = random.longs(1_000).toArray();
    assertThat(Byte.SIZE * packOfOneKey(hashes, 1).length).isBetween(7_000, 8_200);
  }

  /** Otherwise a few bytes could make a coordinator write thousands of reports. */
  @Test
  void aPackHasABitForEachReport() {
    byte[] pack =
        packOfOneKey(new SplittableRandom(1).longs(PairPacker.CAPACITY / 32).toArray(), 32);
    assertThat(pack).hasSize(PairPacker.CAPACITY / Byte.SIZE).endsWith(0, 0);
    assertThat(unpack(pack).first(32)).isEqualTo(PairPacker.CAPACITY);
    assertThatThrownBy(() -> unpack(Arrays.copyOf(pack, 511)))
        .isInstanceOf(BadFrameException.class);
  }

  private static UnpackedPairs unpack(byte[] pack) {
    byte[] packs = new ByteSink().varint(pack.length).append(pack, 0, pack.length).toArray();
    return PairUnpacker.unpack(new ByteSource(packs), id -> Long.MAX_VALUE);
  }

  private static byte[] packOfOneKey(long[] hashes, int counts) {
    AlikeSlots slots = new AlikeSlots(counts);
    PairPacker packer = new PairPacker();
    RecordBatch batch = new RecordBatch();
    batch.add(0, 0, 1, 0, 0, Header.of(false, 0, 0, 0, 0), 1, 1);
    for (long hash : hashes) {
      for (int slot = 0; slot < counts; slot++) {
        packer.add(slot, KEYS.get(0), batch, 0, slots.sampling(0), slots.sampling(0).coupon(hash));
      }
    }
    List<EncodedPack> packs = new ArrayList<>();
    packer.takeAll(slots, packs::add);
    return packs.getFirst().encoded;
  }

  @Test
  @Tag("slow")
  void aDamagedPackIsRefusedOrReadAndSpoilsNoOther() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] honest = frames(random, new Slots(100), new ArrayList<>()).get(0);
    List<String> unpacked = read(honest);
    for (int trial = 0; trial < 2_000; trial++) {
      byte[] damaged = Arrays.copyOf(honest, honest.length - (trial % 9 == 0 ? trial / 9 : 0));
      damaged[random.nextInt(Math.min(damaged.length, 50 << trial % 8))] = (byte) random.nextInt();
      try {
        assertThat(read(damaged)).hasSizeLessThanOrEqualTo(PairPacker.CAPACITY);
      } catch (BadFrameException expected) {
        assertThat(read(honest)).isEqualTo(unpacked);
      }
    }
  }

  /** Few keys and few hashes, so that slots often share both. */
  private static List<byte[]> frames(SplittableRandom random, Slots slots, List<String> sent) {
    List<byte[]> messages = new ArrayList<>();
    FrameBuilder frames = new FrameBuilder((epoch, message, last) -> messages.add(message));
    PairPacker packer = new PairPacker();
    long[] words = random.longs(1 + random.nextInt(random.nextInt(4) == 0 ? 3 : 300)).toArray();
    RecordBatch batch = new RecordBatch();
    int[] reports = new int[slots.count()];
    Consumer<EncodedPack> write =
        pack -> {
          pack.addReportsTo(reports);
          frames.add(pack);
        };
    packer.setCapacity(random.nextBoolean() ? PairPacker.CAPACITY : PairPacker.MAX_CAPACITY);
    int v6OneIn = 1 + random.nextInt(8);
    int slotsAtOnce = 1 + random.nextInt(slots.count());
    for (int left = 1 + random.nextInt(20_000); left > 0; left--) {
      boolean v6 = random.nextInt(v6OneIn) == 0;
      long word = words[random.nextInt(words.length)];
      long low = v6 ? word ^ random.nextInt(3) : word >>> 32;
      long header = Header.of(v6, random.nextInt(2), random.nextInt(3), random.nextInt(2), 0);
      batch.size = 0;
      batch.add(0, v6 ? word : 0, low, v6 ? word : 0, low, header, 1, 1);
      // The slots in use drift, so that a pack that is begun has no place for some.
      int slot = (left / 500 + random.nextInt(slotsAtOnce)) % slots.count();
      PairSampling sampling = slots.sampling(slot);
      long hash = words.length < 4 ? random.nextLong() : words[random.nextInt(words.length)];
      long coupon = (hash >>> 1) % sampling.cut(slots.level(slot));
      KeyLayout key = KEYS.get(slot % KEYS.size());
      ByteSink bytes = new ByteSink();
      if (Header.isV6(header & key.headerMask)) {
        key.writeV6(bytes, word, low, word, low, header);
      } else {
        key.writeV4(bytes, low << 32 | low, header);
      }
      sent.add(text(slots.id(slot), slots.level(slot), bytes.toArray(), coupon));
      packer.add(slot, key, batch, 0, sampling, coupon);
      while (packer.isFull()) {
        if (random.nextInt(3) == 0) {
          packer.takeBands(slots, 32, write);
        } else {
          write.accept(packer.takeRun(slots));
        }
      }
      if (left == 1 || random.nextInt(8_000) == 0) {
        packer.takeAll(slots, write);
      }
    }
    assertThat(Arrays.stream(reports).sum()).isEqualTo(sent.size());
    frames.flush();
    return messages;
  }

  private static List<String> read(byte[] message) {
    return read(Frame.fromSwitch(message).pairs());
  }

  private static List<String> read(UnpackedPairs pairs) {
    List<String> read = new ArrayList<>();
    for (int place = 0; place < pairs.measurements(); place++) {
      for (int pair = pairs.first(place); pair < pairs.first(place + 1); pair++) {
        byte[] key = new byte[pairs.keyBytes(pair)];
        for (int at = 0; at < key.length; at++) {
          key[at] = (byte) (pairs.keyWord(pair, at / 8) >>> (8 * at));
        }
        read.add(text(pairs.id(place), pairs.level(place), key, pairs.coupon(pair)));
      }
    }
    return read;
  }

  private static String text(long measurement, long level, byte[] key, long coupon) {
    return measurement + " " + level + " " + HexFormat.of().formatHex(key) + " " + coupon;
  }
}
