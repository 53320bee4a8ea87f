package org.highwater.state.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.time.Epochs;

/** Answers for tests. */
public final class Samples {
  private Samples() {}

  public static Answer answer(long query, long epoch, int revision, String contributors) {
    return answer(query, epoch, revision, contributors, 1);
  }

  /** About 95 bytes of JSON for each key, with digits as random as real ones. */
  public static Answer answer(long query, long epoch, int revision, String contributors, int keys) {
    Random random = new Random(query * 1_000_003 + epoch);
    List<Answer.ListedKey> listed = new ArrayList<>();
    for (int rank = 1; rank <= keys; rank++) {
      double estimate = Math.rint(1e12 / (rank + random.nextDouble() / 2));
      String prefix = "10." + random.nextInt(256) + "." + random.nextInt(256) + ".0/24";
      listed.add(
          new Answer.ListedKey(
              List.of(prefix),
              estimate,
              Math.rint(estimate * 0.9537),
              Math.rint(estimate * 1.0471)));
    }
    DeviceSet present = DeviceSet.parse(contributors);
    return new Answer(
        query,
        epoch,
        revision,
        Answer.Status.OK,
        null,
        Epochs.closeMs(epoch) + 100,
        false,
        present,
        DeviceSet.parse("0-15").minus(present),
        91_234_567_890_123L,
        1e9,
        0.08,
        1e-6,
        listed);
  }
}
