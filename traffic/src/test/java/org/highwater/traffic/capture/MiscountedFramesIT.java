package org.highwater.traffic.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.highwater.traffic.capture.MiscountedFrames.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The kernel's filters, against what softflowd 1.1.0 and pmacct 1.7 made of such frames. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MiscountedFramesIT {
  /** From the frame's type on, its length, and the kinds for softflowd and for pmacct. */
  private static final String FRAMES =
      """
      0800:45000064                                          114  -            -
      0800:4500001c                                           60  -            -
      0800:45000064                                          130  LONGER       -
      0800:45000064                                          131  MUCH_LONGER  -
      0800:4500006400002000                                  114  -            SKIPPED
      0800:450000640000000e                                  114  -            FRAGMENT
      86dd:60000000003c11                                    114  -            -
      86dd:60000000003c2c                                    114  -            FRAGMENT
      86dd:60000000003c2b40:ADDRESSES:0604                   114  -            -
      86dd:60000000003c2b40:ADDRESSES:0608                   114  -            SKIPPED
      006c:aaaa03000000:0800:45000064                        122  SKIPPED      SKIPPED
      006c:424203                                            122  -            -
      8847:000001ff:45000064                                 118  LONGER       -
      8847:000021ff:60000000003c11                           118  LONGER       -
      8847:000001ff:60000000003c11                           118  LONGER       SKIPPED
      0806:0001                                               64  -            -
      81000005:0800:45000064                                 118  -            -
      81000005:81000006:0800:45000064                        122  SKIPPED      -
      88a80005:0800:45000064                                 118  SKIPPED      SKIPPED
      88a80005:81000006:0800:45000064                        122  SKIPPED      SKIPPED
      91000005:0800:45000064                                 118  SKIPPED      SKIPPED
      8847:000101ff:45000064                                 118  LONGER       -
      81000005:8847:000101ff:60000000003c11                  122  LONGER       -
      8847:000100ff:000101ff:45000064                        122  LONGER       SKIPPED
      8847:000100ff:000100ff:000100ff:000100ff:000101ff:45   134  MUCH_LONGER  SKIPPED
      """;

  @Test
  void eachFrameIsOfTheKindThatItsProbeMakesIt() throws Throwable {
    VirtualLink.enter();
    try (CardStates states = new CardStates();
        MiscountedFrames ofSoftflowd =
            new MiscountedFrames(List.of(states.of("near").index()), true);
        MiscountedFrames ofPmacct =
            new MiscountedFrames(List.of(states.of("near").index()), false)) {
      for (String line : FRAMES.lines().toList()) {
        List<String> columns = List.of(line.split(" +"));
        byte[] headers =
            HexFormat.of()
                .parseHex(columns.get(0).replace("ADDRESSES", "02".repeat(32)).replace(":", ""));
        byte[] frame = new byte[Integer.parseInt(columns.get(1))];
        Arrays.fill(frame, 0, 12, (byte) 2);
        System.arraycopy(headers, 0, frame, 12, headers.length);

        VirtualLink.send("far", frame, VirtualLink.Offload.NONE, 3);

        assertThat(ofSoftflowd.take()).as(line).isEqualTo(three(columns.get(2)));
        assertThat(ofPmacct.take()).as(line).isEqualTo(three(columns.get(3)));
      }
    }
  }

  private static Map<Kind, Long> three(String kind) {
    return kind.equals("-") ? Map.of(Kind.ANY, 3L) : Map.of(Kind.ANY, 3L, Kind.valueOf(kind), 3L);
  }
}
