package org.highwater.system.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.highwater.core.answer.Answer;
import org.highwater.identity.Authority;
import org.highwater.lab.attack.HostileSwitch;
import org.highwater.lab.attack.Revoking;
import org.highwater.lab.mix.Examples;
import org.highwater.system.support.Reader;
import org.highwater.system.support.SteadyTrace;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.frame.EpochTrailer;
import org.highwater.wire.frame.FrameBuilder;
import org.highwater.wire.frame.ReplicatedFrame;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Credentials;
import org.highwater.wire.tls.WireVersion;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Switch 0 is honest and switch 1 is down, while the holders of others' keys try their worst. */
class SwitchPortIT extends SwitchPortAttack {

  private static Reader reader;

  @BeforeAll
  static void start() throws Exception {
    startCluster(3);
    reader = new Reader(client, client.submit(Examples.HEAVY_PREFIXES));
  }

  @Test
  void aBadFrameClosesOnlyItsOwnConnection() throws Exception {
    byte[][] nonsense = {
      {}, {9, 9}, {Messages.FRAME, -1, -1, -1}, {Messages.CONTROL, -1}, new byte[100_000]
    };
    for (byte[] message : nonsense) {
      try (HostileSwitch visitor = new HostileSwitch(switch2(), port)) {
        assertThat(visitor.isServed()).isTrue();
        assertThat(visitor.isClosedAfter(message)).isTrue();
      }
    }
    Answer answer = reader.answer(reader.nextEpoch());
    assertThat(answer.contributors()).hasToString("0");
    assertThat(answer.total()).isEqualTo(SteadyTrace.BYTES_PER_EPOCH);
  }

  @Test
  void aSwitchCannotReportAsAnother() throws Exception {
    long epoch = reader.presentEpoch();
    StatsMessage forged =
        StatsMessage.newBuilder().setDevice(1).setEpoch(epoch).setCountersPeakEver(54_321).build();
    try (HostileSwitch visitor = new HostileSwitch(switch2(), port)) {
      assertThat(visitor.isServed()).isTrue();
      visitor.send(Messages.control(Upstream.newBuilder().setStats(forged).build()));
      visitor.send(frameAs(1, epoch));

      assertThat(reader.answer(epoch).contributors().contains(1)).isFalse();
      assertThat(client.devices().get(1).path("counters_peak").asInt()).isNotEqualTo(54_321);
    }
  }

  @Test
  void aRevokedCertificateIsDroppedAndRefused() throws Exception {
    Credentials stolen = switch2();
    try (HostileSwitch before = new HostileSwitch(stolen, port)) {
      assertThat(before.isServed()).isTrue();
      client.call(Revoking.request(authority, stolen));
      assertThat(before.isClosedWhileBehaving()).isTrue();
    }
    assertRefused(stolen);
    try (HostileSwitch replacement = new HostileSwitch(switch2(), port)) {
      assertThat(replacement.isServed()).isTrue();
    }
  }

  @Test
  void strangersAreRefused() throws Exception {
    Path elsewhere = directory.resolve("elsewhere");
    Credentials foreign = Authority.create(elsewhere).issueSwitch(1, elsewhere);
    assertRefused(new Credentials(switch2().authority(), foreign.certificate(), foreign.key()));
    assertRefused(authority.issueSwitch(77, elsewhere));
  }

  @Test
  void anotherWireVersionIsRefusedAndTheLogSaysWhy() throws Exception {
    for (String[] offered : new String[][] {{}, {"highwater/7"}, {"highwater/999"}}) {
      try (HostileSwitch visitor = new HostileSwitch(switch2(), port, offered)) {
        assertThat(visitor.isServed()).isFalse();
      }
    }
    assertThat(Path.of(cluster.process("coordinator-0").log()))
        .content()
        .contains("switch-2 does not speak " + WireVersion.names().getFirst());
  }

  private static Credentials switch2() throws IOException {
    return authority.issueSwitch(2, directory.resolve("visitors"));
  }

  private static void assertRefused(Credentials credentials) throws IOException {
    try (HostileSwitch visitor = new HostileSwitch(credentials, port)) {
      assertThat(visitor.isServed()).isFalse();
    }
  }

  /** A switch's own frames name no device, so this is in the form that coordinators forward. */
  private static byte[] frameAs(int device, long epoch) {
    byte[][] sealed = new byte[1][];
    FrameBuilder builder = new FrameBuilder((at, message, isSealed) -> sealed[0] = message);
    builder.open(epoch);
    builder.seal(new EpochTrailer(1, 0, 1_000, 1, 1));
    return ReplicatedFrame.write(device, HostileSwitch.INCARNATION, 1, 1, sealed[0]);
  }
}
