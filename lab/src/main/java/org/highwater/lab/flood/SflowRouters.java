package org.highwater.lab.flood;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.live.SflowAgent;
import org.highwater.lab.live.SflowFleet;

/**
 * Sends each router's samples to several ports on loopback. A sample has no time of its own, so the
 * packets that it stands for count when its datagram leaves.
 */
final class SflowRouters implements FloodTraffic.Sink, Closeable {

  private record Held(long destination, long packets) {}

  private final class Router {
    final DatagramChannel socket;
    final SflowAgent agent;
    final List<Held> held = new ArrayList<>();

    Router(int id, int rate) throws IOException {
      socket = DatagramChannel.open().bind(new InetSocketAddress(SflowFleet.addressOf(id), 0));
      agent = new SflowAgent(this::send, rate);
    }

    void send(ByteBuffer datagram) throws IOException {
      socket.send(
          datagram.duplicate().flip(),
          new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      long epoch = Epochs.at(System.currentTimeMillis());
      held.forEach(sample -> counts.add(epoch, sample.destination(), sample.packets()));
      held.clear();
    }
  }

  private final int port;
  private final PacketCounts counts;
  private final List<Router> routers = new ArrayList<>();

  SflowRouters(int count, int rate, int port, PacketCounts counts) throws IOException {
    this.port = port;
    this.counts = counts;
    for (int id = 0; id < count; id++) {
      routers.add(new Router(id, rate));
    }
  }

  @Override
  public void take(int device, RecordBatch one, long packets) throws IOException {
    routers.get(device).held.add(new Held(one.dstLow[0], packets));
    routers.get(device).agent.addHeader(one, 0);
  }

  @Override
  public void close() throws IOException {
    for (Router router : routers) {
      router.socket.close();
    }
  }
}
