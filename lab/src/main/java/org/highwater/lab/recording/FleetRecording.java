package org.highwater.lab.recording;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.highwater.agent.plan.PlanCompiler;
import org.highwater.core.plan.Plan;
import org.highwater.core.query.Query;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.message.PlanUpdate;

/**
 * A directory with the plan that a fleet ran in virtual time, and a {@link Tape} for each epoch.
 */
public final class FleetRecording {
  /** Two calm epochs are played in turn, so that an answer for the wrong epoch shows. */
  public static final int CALM_EPOCHS = 2;

  public static final long FIRST_CALM_EPOCH = 3;

  /**
   * The first epoch of a storm or an attack, if there is one, which takes the fleet by surprise.
   */
  public static final long EVENT_EPOCH = FIRST_CALM_EPOCH + CALM_EPOCHS;

  /** The next, which stands for all that follow. */
  public static final long LAST_EPOCH = EVENT_EPOCH + 1;

  private final Path directory;
  private final Plan plan;
  private final Set<String> queryNames;
  private final Map<Long, Tape> tapes = new HashMap<>();

  public FleetRecording(Path directory) throws IOException {
    this.directory = directory;
    plan =
        new PlanCompiler()
            .apply(Plan.NONE, PlanUpdate.parseFrom(Files.readAllBytes(planFile(directory))));
    queryNames = Set.copyOf(Files.readAllLines(namesFile(directory)));
    for (long epoch = FIRST_CALM_EPOCH; Files.exists(tapeFile(directory, epoch)); epoch++) {
      tapes.put(epoch, new Tape(tapeFile(directory, epoch)));
    }
  }

  public static void writePlan(Path directory, Plan plan) throws IOException {
    Files.write(planFile(directory), PlanCodec.update(plan, -1, 0).toByteArray());
    Files.write(
        namesFile(directory), plan.queries().stream().map(each -> each.query().name()).toList());
  }

  public void copyPlanTo(Path other) throws IOException {
    Files.copy(planFile(directory), planFile(other), StandardCopyOption.REPLACE_EXISTING);
    Files.copy(namesFile(directory), namesFile(other), StandardCopyOption.REPLACE_EXISTING);
  }

  public static Path tapeFile(Path directory, long epoch) {
    return directory.resolve("epoch-" + epoch + ".tape");
  }

  private static Path planFile(Path directory) {
    return directory.resolve("plan");
  }

  /** An encoded plan has no names. */
  private static Path namesFile(Path directory) {
    return directory.resolve("queries");
  }

  /** Whether the query was admitted when this was recorded. */
  public boolean has(Query query) {
    return queryNames.contains(query.name());
  }

  public Path directory() {
    return directory;
  }

  public Plan plan() {
    return plan;
  }

  public Tape tape(long recordedEpoch) {
    return requireNonNull(tapes.get(recordedEpoch));
  }
}
