package org.highwater.aggregation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.highwater.wire.codec.BadFrameException;
import org.highwater.wire.message.Gap;
import org.highwater.wire.message.Holding;
import org.highwater.wire.message.PeerHeartbeat;
import org.junit.jupiter.api.Test;

class HeartbeatNewsTest {
  private final HeartbeatNews sender = new HeartbeatNews();
  private final HeartbeatNews receiver = new HeartbeatNews();

  @Test
  void switchesCrossOnlyWhenTheyChangeAndAreAlwaysHeardWhole() {
    for (String keepingUp : List.of("most", "all")) {
      for (boolean isRepeated : List.of(false, true, true)) {
        PeerHeartbeat sent = send(naming(keepingUp));
        PeerHeartbeat heard = receiver.complete(sent);
        receiver.complete(send(PeerHeartbeat.newBuilder()));

        assertThat(sent.getSwitches().isEmpty()).isEqualTo(isRepeated);
        assertThat(heard.getSwitches().toStringUtf8()).isEqualTo("all");
        assertThat(heard.getKeepingUp().toStringUtf8()).isEqualTo(keepingUp);
      }
    }
  }

  @Test
  void aNewConnectionNamesTheSwitchesAgain() {
    send(naming("all"));
    sender.onDisconnect();

    assertThat(send(naming("all"))).isEqualTo(naming("all").build());
  }

  @Test
  void aRepeatOfNothingIsRefused() {
    send(naming("all"));

    assertThatThrownBy(() -> receiver.complete(send(naming("all"))))
        .isInstanceOf(BadFrameException.class);
  }

  @Test
  void holdingsThatWerePutOffGoOnceWithTheNewestSetsAndEveryGap() {
    sender.putOff(List.of(holding(7, "few", 1), holding(6, "all", 2)));
    sender.putOff(List.of(holding(7, "more", 3)));
    PeerHeartbeat sent = send(PeerHeartbeat.newBuilder().addHoldings(holding(7, "most", 4)));

    assertThat(sent.getHoldingsList())
        .extracting(each -> each.getEpoch() + " " + each.getWhole().toStringUtf8())
        .containsExactly("7 most", "6 all");
    assertThat(sent.getHoldings(0).getGapsList())
        .extracting(Gap::getDevice)
        .containsExactlyInAnyOrder(1, 3, 4);
    assertThat(send(PeerHeartbeat.newBuilder()).getHoldingsList()).isEmpty();
  }

  private PeerHeartbeat send(PeerHeartbeat.Builder heartbeat) {
    sender.shorten(heartbeat);
    return heartbeat.build();
  }

  private static PeerHeartbeat.Builder naming(String keepingUp) {
    return PeerHeartbeat.newBuilder()
        .setHasSwitches(true)
        .setSwitches(ByteString.copyFromUtf8("all"))
        .setKeepingUp(ByteString.copyFromUtf8(keepingUp));
  }

  private static Holding holding(long epoch, String whole, int gapAt) {
    return Holding.newBuilder()
        .setEpoch(epoch)
        .setWhole(ByteString.copyFromUtf8(whole))
        .addGaps(Gap.newBuilder().setDevice(gapAt))
        .build();
  }
}
