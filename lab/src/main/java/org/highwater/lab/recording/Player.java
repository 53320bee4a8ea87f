package org.highwater.lab.recording;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.highwater.agent.SocketCounter;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.agent.uplink.SpoolFile;
import org.highwater.wire.link.Connection;
import org.highwater.wire.link.KernelSockets;
import org.highwater.wire.link.TlsConnection;
import org.highwater.wire.tls.Credentials;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives {@link PlayedSwitch}es real threads and TLS connections, each under its own certificate.
 * Its threads keep the process alive, and any failure ends it.
 */
public final class Player {
  private static final Logger LOG = LoggerFactory.getLogger(Player.class);
  private static final int POLL_MS = 3;
  private static final int PLAYLIST_POLL_MS = 100;

  /** Thousands of handshakes at once would only make each other time out. */
  private static final int START_GAP_MS = 2;

  private final FleetRecording recording;
  private final SealDelays seals;
  private final List<String> coordinators;
  private final EventLoopGroup threads;
  private final PlanCompiler plans = new PlanCompiler();
  private volatile Playlist playlist = Playlist.SILENCE;

  public Player(Path recording, SealDelays seals, List<String> coordinators, int threadCount)
      throws IOException {
    this.recording = new FleetRecording(recording);
    this.seals = seals;
    this.coordinators = coordinators;
    threads = new MultiThreadIoEventLoopGroup(threadCount, KernelSockets.handlers());
    // Thousands of switches share a thread, which each of their timers and messages would wake.
    KernelSockets.pollEvery(POLL_MS, threads);
  }

  /**
   * Connects one more switch.
   *
   * @param lagMs how much later than recorded it sends everything
   */
  public void add(int id, Credentials credentials, int lagMs)
      throws IOException, InterruptedException {
    SslContext tls = credentials.clientContext();
    EventLoop thread = threads.next();
    SocketCounter sockets = new SocketCounter();
    Connection.Dialer dialer =
        (address, listener) ->
            new TlsConnection(listener, thread)
                .dial(address, tls, thread, pipeline -> pipeline.addLast(sockets));
    var played =
        new PlayedSwitch(
            id,
            coordinators,
            dialer,
            sockets,
            SpoolFile.in(credentials.certificate().resolveSibling("")),
            plans,
            recording,
            seals,
            lagMs,
            () -> playlist);
    thread.execute(() -> poll(played, thread));
    Thread.sleep(START_GAP_MS);
  }

  /** Waits until this file has a {@link Playlist}, and has the switches play it. */
  public void follow(Path file) throws IOException, InterruptedException {
    while (!Files.exists(file)) {
      Thread.sleep(PLAYLIST_POLL_MS);
    }
    playlist = Playlist.read(file);
  }

  private static void poll(PlayedSwitch played, EventLoop thread) {
    try {
      thread.schedule(() -> poll(played, thread), played.poll(), TimeUnit.MILLISECONDS);
    } catch (RuntimeException e) {
      LOG.error("The recording cannot be played", e);
      Runtime.getRuntime().halt(1);
    }
  }
}
