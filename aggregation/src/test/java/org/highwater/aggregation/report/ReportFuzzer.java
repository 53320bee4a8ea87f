package org.highwater.aggregation.report;

import static org.highwater.aggregation.report.FuzzTargets.require;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.highwater.aggregation.merge.LocalMerge;
import org.highwater.core.flow.InputSampling;
import org.highwater.core.plan.Measurement;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.frame.Block;
import org.highwater.wire.frame.Frame;
import org.highwater.wire.frame.ReplicatedFrame;

/** Jazzer's target for what an authenticated switch can send; {@code aggregation/fuzz} runs it. */
public final class ReportFuzzer {
  static final List<String> TARGETS = List.of("parsers", "blocks", "messages");

  private static String fuzzedTarget;

  private ReportFuzzer() {}

  public static void fuzzerInitialize(String[] arguments) {
    fuzzedTarget = arguments[0];
    // Jazzer instruments classes as they load, which would count against the first input's timeout.
    check(fuzzedTarget, new byte[0]);
  }

  public static void fuzzerTestOneInput(byte[] input) {
    check(fuzzedTarget, input);
  }

  static void check(String target, byte[] input) {
    switch (target) {
      case "parsers" -> checkParsers(input);
      case "blocks" -> checkBlocks(input);
      default -> checkMessages(input);
    }
  }

  /** Each parser succeeds or says that the frame is bad, and a peer accepts what a home did. */
  private static void checkParsers(byte[] input) {
    refusable(() -> PlanCodec.decode(ByteString.copyFrom(input)));
    refusable(
        () -> VolumeList.read(ByteString.copyFrom(input), (id, a, b) -> require(id >= 0, "id")));
    refusable(
        () ->
            readBlocks(
                Frame.fromSwitch(
                    input, ReplicatedFrame.read(input).frame().position(), input.length)));
    refusable(() -> readBlocks(Frame.fromSwitch(input)));
    ReplicatedFrame copy =
        ReplicatedFrame.read(ReplicatedFrame.write(FuzzTargets.HOSTILE, 1, 1, 1, input));
    require(copy.frame().equals(ByteBuffer.wrap(input)), "a spare copy differs");
  }

  private static void readBlocks(Frame frame) {
    require(frame.pairs().measurements() >= 0, "a negative number of measurements");
    Block block = new Block();
    for (int shard = 0; shard < Measurement.SHARDS; shard++) {
      block.open(frame, shard);
      while (block.next()) {
        require(block.measurement() >= 0, "a negative measurement");
      }
    }
  }

  private static void refusable(Runnable parsing) {
    try {
      parsing.run();
    } catch (BadFrameException e) {
      require(e.getMessage().length() < 400, e.getMessage());
    }
  }

  /**
   * The input is the victims' section, or the pack, of a sound frame, which gets the fuzzer to the
   * merge at once. Its first byte chooses which, the sampling rate, the order of arrival, and how
   * many take part.
   */
  private static void checkBlocks(byte[] input) {
    int choices = input.length == 0 ? 0 : input[0];
    byte[] blocks = Arrays.copyOfRange(input, Math.min(1, input.length), input.length);
    LocalMerge merge =
        new LocalMerge(FuzzTargets.EPOCH, ReportNodeFixture.CATALOG, 1 + (choices >> 1 & 1), 42);
    Runnable honest = () -> merge.add(FuzzTargets.HONEST, FuzzTargets.HONEST_FRAME);
    Runnable hostile =
        () ->
            merge.add(
                FuzzTargets.HOSTILE,
                frame(blocks, 1 << (choices >> 3 & 31) % 31, (choices & 4) != 0));
    ((choices & 1) == 0 ? List.of(honest, hostile) : List.of(hostile, honest))
        .forEach(Runnable::run);
    FuzzTargets.check(merge.merge());
  }

  static byte[] frame(byte[] blocks, int samplingRate) {
    return frame(blocks, samplingRate, false);
  }

  private static byte[] frame(byte[] body, int samplingRate, boolean isPack) {
    ByteSink frame = new ByteSink().oneByte(Messages.FRAME).varint(FuzzTargets.EPOCH).varint(1);
    frame.varint(2 * FuzzTargets.PLAN.version()).varint(1).varint(0).varint(0).varint(samplingRate);
    if (samplingRate > 1) {
      frame.varint(InputSampling.STANDARD_PACKET_BYTES).varint(0).varint(0);
    }
    frame.varint(FuzzTargets.PLAN.secrets().newest().version());
    if (isPack) {
      frame.fixed(Long.MIN_VALUE, 8);
    } else {
      frame.fixed(1L << FuzzTargets.SHARD, 8).varint(body.length);
    }
    return frame.append(body, 0, body.length).toArray();
  }

  /** Each message follows its length in one byte. */
  private static void checkMessages(byte[] input) {
    ReportNodeFixture cluster = new ReportNodeFixture();
    for (ByteBuffer rest = ByteBuffer.wrap(input); rest.hasRemaining(); ) {
      byte[] message = new byte[Math.min(rest.get() & 0xff, rest.remaining())];
      rest.get(message);
      cluster.hostile.receive(message);
    }
    cluster.finish();
  }
}
