package org.highwater.lab.flood;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Programs;
import org.highwater.lab.live.PcapWriter;

/** A veth pair for each switch, into whose far end a tcpreplay sends each packet at once. */
final class VethLinks implements FloodTraffic.Sink, Closeable {

  /** Gives the name of the card on which a switch captures, from its id. */
  static final String CARD = "hw" + ProcessHandle.current().pid() + "n%d";

  private final PacketCounts counts;
  private final List<Process> senders = new ArrayList<>();
  private final List<PcapWriter> pipes = new ArrayList<>();
  private final List<String> cards = new ArrayList<>();

  VethLinks(PacketCounts counts) {
    this.counts = counts;
  }

  void create(int count) throws IOException {
    for (int id = 0; id < count; id++) {
      String near = CARD.formatted(id);
      String far = near.replace('n', 'f');
      Programs.run("", "ip", "link", "add", near, "type", "veth", "peer", "name", far);
      cards.add(near);
      for (String card : List.of(near, far)) {
        Programs.run("", "ip", "link", "set", card, "addrgenmode", "none", "up");
      }
      Process sender =
          new ProcessBuilder("tcpreplay", "-q", "--topspeed", "--no-flow-stats", "-i", far, "-")
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      senders.add(sender);
      pipes.add(new PcapWriter(sender.getOutputStream()));
    }
  }

  @Override
  public void take(int device, RecordBatch one, long packets) throws IOException {
    pipes.get(device).writeWhole(one, 0);
    pipes.get(device).flush();
    counts.add(Epochs.at(System.currentTimeMillis()), one.dstLow[0], packets);
  }

  @Override
  public void close() throws IOException {
    senders.forEach(Process::destroyForcibly);
    for (String card : cards) {
      Programs.run("", "ip", "link", "delete", card);
    }
  }
}
