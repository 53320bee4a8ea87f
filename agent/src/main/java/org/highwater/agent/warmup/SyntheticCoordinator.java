package org.highwater.agent.warmup;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.TreeMap;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.highwater.core.plan.Plan;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.LogScale;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.codec.VolumeList;
import org.highwater.wire.frame.FrameFragments;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.Progress;
import org.highwater.wire.message.Tuning;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a warm-up switch's connection, in memory. It hands out a plan, acknowledges
 * frames, and tells the switch that every other one has had the same traffic. What the switch sends
 * is encrypted as TLS would, since the JDK's ciphers are a hundred times slower until compiled.
 */
final class SyntheticCoordinator implements Connection, Connection.Dialer {
  private static final int PLAN_CHANGES = 3;
  private static final int TAG_BITS = 128;

  private final Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
  private final SecretKeySpec key = new SecretKeySpec(new byte[32], "AES");
  private final ByteBuffer nonce = ByteBuffer.allocate(12);
  private final ByteBuffer encrypted = ByteBuffer.allocate(Messages.MAX_UPSTREAM_BYTES + TAG_BITS);

  private @Nullable Listener listener;
  private boolean opened;
  private Plan plan = Plan.NONE;
  private long planEpoch;
  private long toldEpoch;
  private long toldBytes;
  private long toldPackets;
  private final Map<Long, Long> toldSums = new TreeMap<>();
  private long messages;
  private final FrameFragments fragments = new FrameFragments();
  private long frames;

  SyntheticCoordinator() throws GeneralSecurityException {}

  @Override
  public Connection dial(String address, Listener from) {
    listener = from;
    return this;
  }

  @Override
  public void send(byte[] message) {
    try {
      nonce.putLong(0, ++messages);
      cipher.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(TAG_BITS, nonce.array()));
      cipher.doFinal(ByteBuffer.wrap(message), encrypted.clear());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    byte[] whole = fragments.reassemble(message);
    if (whole != null && Messages.isFrame(whole)) {
      frames++;
    } else if (whole != null) {
      Upstream upstream = Messages.parseControl(message, Upstream.parser());
      if (upstream.hasProgress()) {
        add(upstream.getProgress());
      }
    }
  }

  private void add(Progress more) {
    if (more.getEpoch() != toldEpoch) {
      toldEpoch = more.getEpoch();
      toldBytes = 0;
      toldPackets = 0;
      toldSums.clear();
    }
    toldBytes += more.getBytes();
    toldPackets += more.getPackets();
    VolumeList.read(
        more.getMeasurements(),
        (id, code, unused) -> toldSums.merge(id, LogScale.value(code), Long::sum));
  }

  long frames() {
    return frames;
  }

  /** Sends the switch what a coordinator would at this time. */
  void speak(long nowMs) {
    if (listener == null) {
      return;
    }
    if (!opened) {
      opened = true;
      listener.opened(this, new Identity(Identity.Role.COORDINATOR, "warm-up", BigInteger.ONE));
    }
    long epoch = Epochs.at(nowMs);
    Downstream.Builder news =
        Downstream.newBuilder()
            .setServing(true)
            .setProbed(true)
            .setAcknowledged(frames)
            .setWindowStart(epoch)
            .setPlanWatermarkEpoch(epoch + 1)
            .setTuning(tuning(nowMs).toByteString());
    if (epoch > planEpoch && plan.version() < PLAN_CHANGES) {
      Plan next = SyntheticPlan.of((int) plan.version() + 1);
      news.setPlan(PlanCodec.update(next, plan.baseVersion(), plan.version()));
      plan = next;
      planEpoch = epoch;
    }
    listener.received(this, Messages.control(news.build()));
  }

  private Tuning tuning(long nowMs) {
    VolumeList volumes = new VolumeList();
    toldSums.forEach(
        (id, soFar) -> {
          int code = LogScale.floor(SyntheticPlan.SWITCHES * soFar);
          volumes.add(id, code, code);
        });
    return Tuning.newBuilder()
        .setEpoch(toldEpoch)
        .setElapsedMs((int) (nowMs - Epochs.startMs(Epochs.at(nowMs))))
        .setBytesAtLeast(SyntheticPlan.SWITCHES * toldBytes)
        .setPacketsAtLeast(SyntheticPlan.SWITCHES * toldPackets)
        .setMeasurements(volumes.build())
        .build();
  }

  @Override
  public void close() {}
}
