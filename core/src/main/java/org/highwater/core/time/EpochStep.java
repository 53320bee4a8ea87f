package org.highwater.core.time;

import jdk.jfr.Category;
import jdk.jfr.DataAmount;
import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Label;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/**
 * A Flight Recorder event for each step between an epoch's close and its answers. It costs nothing
 * while no recording runs. {@code lab timeline} turns recordings into a table of where the time
 * went.
 */
@Name(EpochStep.NAME)
@Label("Epoch Step")
@Category("Highwater")
@StackTrace(false)
public final class EpochStep extends Event {
  public static final String NAME = "highwater.EpochStep";

  /** A switch has made an epoch's last frame. */
  public static final String SEALED = "SEALED";

  /** A coordinator has read that frame from the switch. */
  public static final String SEAL_READ = "SEAL_READ";

  /** Takes the place of {@code REQUEST} for a merge that is not to give first answers. */
  public static final String REVISION = "REVISION";

  @Description("One of this class's constants, or the step of a merge that a message was sent for")
  String step = "";

  @Description("In a merge, only its request has it")
  long epoch;

  long merge;

  @Description("A switch's id, or the group of queries in a merge")
  int part;

  @DataAmount long bytes;

  public static void ofSwitch(String step, long epoch, int device) {
    ofMerge(step, epoch, 0, device, 0);
  }

  public static void ofMerge(String step, long epoch, long merge, int part, long bytes) {
    EpochStep event = new EpochStep();
    if (event.isEnabled()) {
      event.step = step;
      event.epoch = epoch;
      event.merge = merge;
      event.part = part;
      event.bytes = bytes;
      event.commit();
    }
  }
}
