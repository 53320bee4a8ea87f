package org.highwater.lab.bench.drive;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import org.highwater.core.time.Epochs;
import org.highwater.lab.launch.Cluster;

/**
 * A benchmark's fault: after each close, one coordinator stands still for a second. The victims
 * take turns at the first moment, then at the next, and so on.
 *
 * @param victims each is a coordinator's number, or {@link #LEADER} for whichever leads by then
 * @param momentsMs after the close
 */
public record Stalls(List<String> victims, List<Integer> momentsMs) {
  public static final String LEADER = "leader";
  public static final Stalls NONE = new Stalls(List.of(), List.of());

  private static final int STALL_MS = 1_000;

  /** The leader is looked up so long before the close, after the last stall's election. */
  private static final int LOOK_UP_MS = 700;

  /** In so many epochs, each victim stalls at each moment. */
  public int epochs() {
    return victims.size() * momentsMs.size();
  }

  String victim(int turn) {
    return victims.get(turn % victims.size());
  }

  int momentMs(int turn) {
    return momentsMs.get(turn / victims.size() % momentsMs.size());
  }

  /** Returns when the last epoch's stall has ended. */
  public void strike(
      Cluster cluster,
      HighwaterClient client,
      ProcessorTheft theft,
      long firstEpoch,
      long lastEpoch,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    for (int turn = 0; epochs() > 0 && firstEpoch + turn <= lastEpoch; turn++) {
      long epoch = firstEpoch + turn;
      WallClock.until(Epochs.closeMs(epoch) - LOOK_UP_MS);
      String leader = client.call(Request.get("/v1/status")).path("leader").asText();
      String name = victim(turn).equals(LEADER) ? leader : "coordinator-" + victim(turn);
      if (cluster.coordinators().stream().noneMatch(each -> each.name().equals(name))) {
        throw new IOException("the log had no leader to stall in epoch " + epoch);
      }
      ProcessHandle process =
          cluster.handle(name).orElseThrow(() -> new IOException(name + " has stopped"));
      WallClock.until(Epochs.closeMs(epoch) + momentMs(turn));
      long atMs = System.currentTimeMillis() - Epochs.closeMs(epoch);
      theft.stop(name, process, STALL_MS);
      progress.accept(
          "stalled %s %d ms after epoch %d, while %s led".formatted(name, atMs, epoch, leader));
    }
  }
}
