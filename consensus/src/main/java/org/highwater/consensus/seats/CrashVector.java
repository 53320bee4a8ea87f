package org.highwater.consensus.seats;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Goes with every message between logs, so that whoever hears from a node learns of every restart
 * that this node knows of (Michael, Ports, Sharma and Szekeres, 2017). It takes 26 bytes, and 17
 * more for each seat.
 *
 * @param sender {@link Run#NONE} while the sender has no run
 * @param runs the highest run of each seat, in the order of the seats
 */
public record CrashVector(long cluster, Run sender, List<Run> runs) {
  public static CrashVector decode(ByteBuffer in) {
    long cluster = in.getLong();
    Run sender = Run.decode(in);
    List<Run> runs = new ArrayList<>();
    for (int left = Byte.toUnsignedInt(in.get()); left > 0; left--) {
      runs.add(Run.decode(in));
    }
    return new CrashVector(cluster, sender, runs);
  }

  public int bytes() {
    return Long.BYTES + 1 + (1 + runs.size()) * Run.BYTES;
  }

  public void encode(ByteBuffer out) {
    sender.encode(out.putLong(cluster));
    out.put((byte) runs.size());
    runs.forEach(run -> run.encode(out));
  }
}
