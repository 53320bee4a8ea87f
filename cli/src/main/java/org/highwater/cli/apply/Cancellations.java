package org.highwater.cli.apply;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.remote.ExitCodes;

/**
 * The cancellations that {@code apply} makes only when it is told their names. Nothing in a file of
 * queries shows that it was cut off, and applying the whole file afterwards brings back neither a
 * series nor an alert rule.
 */
public final class Cancellations {
  private static final String ALL = "*";

  private final List<String> allowed;
  private final List<String> reasons = new ArrayList<>();
  private final TreeSet<String> names = new TreeSet<>();

  /**
   * @param allowed as given to {@code --cancel}
   */
  public Cancellations(List<String> allowed) {
    this.allowed = allowed;
  }

  /**
   * @param harm what it would do, such as "end the series of billing"
   */
  public void note(Collection<String> queries, String harm) {
    List<String> unnamed =
        queries.stream().filter(name -> !allowed.contains(name) && !allowed.contains(ALL)).toList();
    if (!unnamed.isEmpty()) {
      names.addAll(unnamed);
      reasons.add(harm);
    }
  }

  public void requireAllNamed() {
    if (!reasons.isEmpty()) {
      throw new CommandException(
          ExitCodes.MALFORMED,
          ("Nothing was changed, since these files would %s. If they are whole, and that is meant,"
                  + " add --cancel with these names, or with '%s': %s")
              .formatted(String.join(", and ", reasons), ALL, String.join(", ", names)));
    }
  }
}
