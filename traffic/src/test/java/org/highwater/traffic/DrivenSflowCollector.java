package org.highwater.traffic;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.highwater.traffic.decode.EdgeInterfaces;

/** A collector that hears a {@link ScriptedSflowAgent}. */
abstract class DrivenSflowCollector extends DrivenCollector {
  static final int STEP_MS = 50;

  ScriptedSflowAgent agent;

  /** While a script sets this, the agent sends nothing. */
  boolean holding;

  List<Long> core = List.of(9L);
  long pathMs;
  long bootedMs;

  /**
   * Runs the script once in each step, until so many epochs after epoch 0 have been judged.
   *
   * @return each datagram with the time of its arrival
   */
  List<String> run(String edgePorts, int rate, int epochs, LongConsumer script) {
    expectSflow();
    edges =
        new EdgeInterfaces(edgePorts.isEmpty() ? List.of() : List.of(edgePorts.split(" ")), core);
    agent = new ScriptedSflowAgent(rate);
    holding = false;
    start();
    List<String> heard = new ArrayList<>();
    for (long ms = 0; ms + pathMs <= Epochs.closeMs(epochs) + 4_000; ms += STEP_MS) {
      script.accept(ms);
      for (byte[] datagram : holding ? List.<byte[]>of() : agent.flush(ms - bootedMs)) {
        send(ms + pathMs, datagram);
        heard.add(nowMs + " " + HexFormat.of().formatHex(datagram));
      }
      runUntil(ms + pathMs);
    }
    return heard;
  }

  /** Of the epochs from 1 to this one. */
  List<Long> missing(int last) {
    return LongStream.rangeClosed(1, last)
        .filter(epoch -> !collector.isComplete(epoch))
        .boxed()
        .toList();
  }

  long packetsIn(long epoch) {
    return given.stream()
        .filter(row -> Epochs.at(row.timeMs()) == epoch)
        .mapToLong(Row::packets)
        .sum();
  }

  void pollEverySecond(long ms, int... ports) {
    if (ms % 1_000 == 300) {
      agent.poll(ports);
    }
  }
}
