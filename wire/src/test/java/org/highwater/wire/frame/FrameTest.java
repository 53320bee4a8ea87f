package org.highwater.wire.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.InputLoss;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.flow.UnknownFields;
import org.highwater.core.plan.Measurement;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.Test;

/** Frames of sums, against a model that is a plain list of reports. PairPackTest has the pairs. */
class FrameTest {
  private static final long EPOCH = 359_812_345;
  private static final HexFormat HEX = HexFormat.of();

  private record Report(long measurement, long scale, boolean v6, String key, long count) {}

  /** One switch's epoch, both as a model and as the frames that carry it. */
  private static final class Epoch {
    final Map<Long, List<KeyPart>> keys = new HashMap<>();
    final Map<Long, Summary> summaries = new HashMap<>();
    final List<Report> reports = new ArrayList<>();
    final List<byte[]> messages = new ArrayList<>();
    final EpochTrailer trailer;

    Epoch(SplittableRandom random, int maxReports) {
      FrameBuilder frames = new FrameBuilder((epoch, message, last) -> messages.add(message));
      BlockBuilder block = new BlockBuilder();
      frames.open(EPOCH);
      for (long id = 0, left = random.nextInt(12); left > 0; left--) {
        // Some measurements share a shard.
        id += random.nextBoolean() ? Measurement.SHARDS : 1 + anySize(random, 30);
        List<KeyPart> parts = ModelRecord.randomKey(random);
        long scale = 1 + anySize(random, 24);
        for (int count = random.nextInt(maxReports); count > 0; count--) {
          reports.add(addReport(block, id, scale, parts, random));
          if (block.size() >= BlockBuilder.FULL_BYTES) {
            frames.add(id, block, scale, null);
          }
        }
        keys.put(id, parts);
        summaries.put(id, randomSummary(random, scale));
        frames.add(id, block, scale, summaries.get(id));
      }
      trailer = randomTrailer(random);
      frames.seal(trailer);
    }
  }

  @Property(tries = 200, seed = "1")
  @Tag("slow")
  void everyReportAndSummaryComesOutAsItWentIn(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Epoch sent = new Epoch(random, random.nextBoolean() ? 4 : 2_000);

    Map<Report, Integer> missing = new HashMap<>();
    sent.reports.forEach(report -> missing.merge(report, 1, Integer::sum));
    Map<Long, Summary> summaries = new HashMap<>();
    for (byte[] message : sent.messages) {
      for (Report report : read(message, sent.keys, summaries)) {
        missing.merge(report, -1, (left, one) -> left == 1 ? null : left + one);
      }
    }

    assertThat(missing).isEmpty();
    assertThat(summaries).isEqualTo(sent.summaries);
  }

  @Property(tries = 200, seed = "1")
  @Tag("slow")
  void framesAreNumberedAndSmallAndOnlyTheLastIsSealed(@ForAll long seed) {
    Epoch sent = new Epoch(new SplittableRandom(seed), 2_000);

    for (int i = 0; i < sent.messages.size(); i++) {
      byte[] message = sent.messages.get(i);
      boolean last = i == sent.messages.size() - 1;
      assertThat(FrameHead.read(message))
          .isEqualTo(new FrameHead(EPOCH, i, last ? sent.trailer : null));
      assertThat(message.length).isLessThanOrEqualTo(Messages.MAX_UPSTREAM_BYTES);
    }
  }

  /** A variance that was too low would make a bound false. */
  @Property(seed = "1")
  void aVarianceIsOnlyEverRoundedUp(@ForAll @LongRange(min = 1, max = 1L << 50) long quarters) {
    double variance = quarters / 4.0;
    List<byte[]> messages = new ArrayList<>();
    FrameBuilder frames = new FrameBuilder((epoch, message, last) -> messages.add(message));
    frames.add(1, new BlockBuilder(), 3, new Summary(0, 0, variance, 0, 0));
    frames.flush();

    Map<Long, Summary> summaries = new HashMap<>();
    read(messages.get(0), Map.of(), summaries);

    assertThat(summaries.get(1L).variance())
        .isBetween(variance, Math.pow(Math.sqrt(variance) + 1, 2));
  }

  @Property(tries = 100, seed = "1")
  void aFrameThatIsCutShortOrTooLongIsRefused(@ForAll long seed) {
    byte[] message = new Epoch(new SplittableRandom(seed), 4).messages.get(0);

    for (int length = 0; length < message.length; length++) {
      byte[] cut = Arrays.copyOf(message, length);
      assertThatThrownBy(() -> Frame.fromSwitch(cut)).isInstanceOf(BadFrameException.class);
    }
    assertThatThrownBy(() -> Frame.fromSwitch(Arrays.copyOf(message, message.length + 1)))
        .isInstanceOf(BadFrameException.class);
  }

  @Property(seed = "1")
  void aDamagedFrameIsReadOrRefusedAndCausesNoOtherFailure(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Epoch sent = new Epoch(random, 6);
    byte[] message = sent.messages.get(0);
    for (int damage = 0; damage < 3; damage++) {
      message[random.nextInt(message.length)] = (byte) random.nextInt();
      try {
        assertThat(read(message, sent.keys, new HashMap<>())).hasSizeLessThan(message.length);
      } catch (BadFrameException refused) {
        assertThat(refused).message().isNotBlank();
      }
    }
  }

  @Property(seed = "1")
  void aSpareCopyCarriesItsFrameUnchanged(
      @ForAll @IntRange(max = 19_999) int device,
      @ForAll long incarnation,
      @ForAll long certificate,
      @ForAll @LongRange long number,
      @ForAll @Size(max = 300) byte[] frame) {
    assertThat(
            ReplicatedFrame.read(
                ReplicatedFrame.write(device, incarnation, certificate, number, frame)))
        .isEqualTo(
            new ReplicatedFrame(device, incarnation, certificate, number, ByteBuffer.wrap(frame)));
  }

  /**
   * These bytes were worked out by hand from docs/reference/wire-format.md. If they must change, so
   * must that page and the {@link WireVersion}.
   */
  @Test
  void theLayoutIsThatOfTheReference() {
    KeyLayout layout =
        new KeyLayout(List.of(KeyPart.whole(Field.DST_PORT), KeyPart.prefix(Field.DST_IP, 24, 48)));
    List<byte[]> messages = new ArrayList<>();
    FrameBuilder frames = new FrameBuilder((epoch, message, last) -> messages.add(message));
    BlockBuilder block = new BlockBuilder();
    long https = Header.of(false, 0, 443, 6, 0);
    block.addV4(layout, 0xc6336407L, https, 1);
    block.addV4(layout, 0xcb007109L, https, 300);
    frames.open(300);
    frames.add(62, block, 10, new Summary(3_005, 4, 25, 0, 0));
    frames.seal(new EpochTrailer(7, 5, 5_000, 9, 1).withSecret(3));

    String head = "02" + "ac02" + "01";
    String seal = "0e" + "02" + "8827" + "09" + "01" + "03";
    String shards = "0400000000000000" + "16";
    String blockHead = "01" + "14" + "8b" + "0a" + "bd17" + "04" + "02" + "01" + "01";
    String reports = "cb0071" + "bb01" + "ac02" + "c63364" + "bb01";
    assertThat(HEX.formatHex(messages.get(0)))
        .isEqualTo(head + seal + shards + blockHead + reports);
  }

  private static List<Report> read(
      byte[] message, Map<Long, List<KeyPart>> keys, Map<Long, Summary> summaries) {
    List<Report> reports = new ArrayList<>();
    Frame frame = Frame.fromSwitch(message);
    Block block = new Block();
    for (int shard = 0; shard < Measurement.SHARDS; shard++) {
      for (block.open(frame, shard); block.next(); ) {
        if (block.summary() != null) {
          summaries.put(block.measurement(), block.summary());
        }
        List<KeyPart> parts = keys.get(block.measurement());
        ByteSource source = block.reports();
        for (int i = 0; parts != null && source.remaining() > 0 && i < message.length - 1; i++) {
          boolean v6 = i >= block.v4Reports();
          int length = new KeyLayout(parts).bytes(v6);
          int at = source.skip(length);
          String key = HEX.formatHex(source.array(), at, at + length);
          reports.add(new Report(block.measurement(), block.scale(), v6, key, block.count(i)));
        }
      }
    }
    return reports;
  }

  private static Report addReport(
      BlockBuilder block, long id, long scale, List<KeyPart> parts, SplittableRandom random) {
    KeyLayout layout = new KeyLayout(parts);
    ModelRecord record = ModelRecord.random(random);
    boolean v6 = record.isV6In(parts);
    long count = random.nextBoolean() ? 1 : 1 + anySize(random, 60);
    long first = v6 ? record.srcHigh() : record.v4Addresses();
    if (layout.isWide()) {
      block.addWide(
          layout,
          v6,
          first,
          record.srcLow(),
          record.dstHigh(),
          record.dstLow(),
          record.header(),
          record.ingress(),
          record.labels(),
          record.networks(),
          record.egress(),
          count);
    } else if (v6) {
      block.addV6(
          layout,
          first,
          record.srcLow(),
          record.dstHigh(),
          record.dstLow(),
          record.header(),
          count);
    } else {
      block.addV4(layout, first, record.header(), count);
    }
    return new Report(id, scale, v6, HEX.formatHex(record.packedKey(parts)), count);
  }

  private static Summary randomSummary(SplittableRandom random, long scale) {
    double deviation = anySize(random, 24);
    return new Summary(
        anySize(random, 62),
        anySize(random, 40),
        random.nextBoolean() ? scale * scale / 4.0 : deviation * deviation,
        (int) anySize(random, 7),
        (int) anySize(random, 7),
        (int) anySize(random, 8));
  }

  private static EpochTrailer randomTrailer(SplittableRandom random) {
    long version = anySize(random, 50);
    int rate = (int) anySize(random, 16);
    return new EpochTrailer(
        version,
        random.nextLong(version + 1),
        anySize(random, 62),
        anySize(random, 62),
        rate > 1
            ? new InputSampling(
                rate, random.nextInt(1 << 16), anySize(random, 50), anySize(random, 50))
            : new InputSampling(rate, 0, 0, 0),
        random.longs(random.nextInt(4), 0, version + 1).boxed().toList(),
        anySize(random, 50),
        (int) (version % (UnknownFields.ALL + 1)),
        version % 3 == 0
            ? InputLoss.NONE
            : InputLoss.dropped(version / 7, version)
                .plus(InputLoss.partlyRead(rate & UnknownFields.ALL, rate, version / 2)));
  }

  /** A number of up to so many bits, in which every length is as likely. */
  private static long anySize(SplittableRandom random, int bits) {
    return random.nextLong(1L << random.nextInt(bits + 1));
  }
}
