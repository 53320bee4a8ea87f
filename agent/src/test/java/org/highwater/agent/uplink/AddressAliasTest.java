package org.highwater.agent.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.highwater.core.time.Clock;
import org.highwater.core.time.Epochs;
import org.highwater.wire.codec.Messages;
import org.highwater.wire.link.Connection;
import org.highwater.wire.message.Downstream;
import org.highwater.wire.message.SwitchStatus;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Identity;
import org.junit.jupiter.api.Test;

/** A switch's only coordinator calls itself by another address than the switch's file does. */
class AddressAliasTest implements Uplink.Owner {
  private final Queue<Runnable> events = new ArrayDeque<>();
  private final List<Accepted> accepted = new ArrayList<>();
  private List<String> reachable = List.of("configured", "told");
  private long nowMs = Epochs.startMs(100);
  private final Uplink uplink =
      new Uplink(
          0,
          List.of("configured"),
          (address, _) -> dial(address),
          Clock.of(() -> nowMs),
          new SplittableRandom(1),
          this,
          new EventCounters());

  private final class Accepted implements Connection {
    boolean isHome;

    @Override
    public void send(byte[] message) {
      SwitchStatus status = Messages.parseControl(message, Upstream.parser()).getStatus();
      isHome = status.getHome();
      say(Downstream.newBuilder().setProbed(status.getProbe()).addCoordinators("told"));
    }

    void say(Downstream.Builder news) {
      events.add(() -> uplink.received(this, Messages.control(news.setServing(true).build())));
    }

    @Override
    public void close() {
      isHome = false;
      events.add(() -> uplink.closed(this));
    }
  }

  @Test
  void itSettlesOnOneConnection() {
    run(60_000);

    assertThat(accepted).hasSize(2);
    assertThat(accepted.getLast().isHome).isTrue();
  }

  @Test
  void itReturnsToItsOwnSpellingIfTheOtherStopsWorking() {
    run(10_000);
    reachable = List.of("configured");
    accepted.getLast().close();
    run(60_000);

    assertThat(accepted).hasSize(3);
    assertThat(accepted.getLast().isHome).isTrue();
  }

  /** As a real coordinator does, it keeps only a switch's newest connection. */
  private Connection dial(String address) {
    Accepted connection = new Accepted();
    if (!reachable.contains(address)) {
      connection.close();
      return connection;
    }
    events.add(
        () -> {
          accepted.forEach(Accepted::close);
          accepted.add(connection);
          uplink.opened(connection, new Identity(Identity.Role.COORDINATOR, "c", BigInteger.ONE));
        });
    return connection;
  }

  private void run(int forMs) {
    for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += 50) {
      uplink.poll();
      while (!events.isEmpty()) {
        events.remove().run();
      }
      accepted.getLast().say(Downstream.newBuilder());
    }
  }

  @Override
  public SwitchStatus.Builder status() {
    return SwitchStatus.newBuilder().setUnixMs(nowMs);
  }

  @Override
  public void hear(Downstream downstream) {}
}
