package org.highwater.aggregation.answer;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.highwater.core.answer.DeviceSet;

/**
 * What an answer must allow for, since some of its contributors had not heard of a change to the
 * plan. An edit needs nothing, as each switch declares its own error. docs/accuracy.md has the
 * proofs.
 *
 * @param unheard the changes, in words
 * @param secretVersions of a distinct count, those of all contributors
 * @param hashings in how many different ways they hashed pairs
 */
public record OutdatedReports(
    DeviceSet devices,
    Set<String> unheard,
    boolean hasReplacedSecret,
    Set<Long> secretVersions,
    int hashings,
    List<ListDoubt> doubts) {

  public static final OutdatedReports NONE = ofPanes(DeviceSet.EMPTY, Set.of(), false, List.of());

  private static final int MAX_NAMED_SWITCHES = 10;

  /** As much as a window keeps. It compares its panes' secrets by itself. */
  public static OutdatedReports ofPanes(
      DeviceSet devices, Set<String> unheard, boolean hasReplacedSecret, List<ListDoubt> doubts) {
    return new OutdatedReports(devices, unheard, hasReplacedSecret, Set.of(), 0, doubts);
  }

  /** The most that older lists took from this key, or from any key if it is empty. */
  public double missed(List<Object> key) {
    return doubts.stream()
        .filter(each -> key.isEmpty() || each.mayLack().test(key))
        .mapToDouble(ListDoubt::missed)
        .sum();
  }

  /** The most that they added to it. */
  public double misplaced(List<Object> key) {
    return doubts.stream()
        .filter(each -> key.isEmpty() || each.mayExceed().test(key))
        .mapToDouble(ListDoubt::misplaced)
        .sum();
  }

  /** Whether the bound is wider than the contributors' declarations make it. */
  public boolean widenBound() {
    return hashings > 1 || (!doubts.isEmpty() && missed(List.of()) + misplaced(List.of()) > 0);
  }

  /** For the reason of an answer. */
  String describe() {
    String who =
        devices.size() > MAX_NAMED_SWITCHES
            ? devices.size() + " switches"
            : (devices.size() == 1 ? "switch " : "switches ") + devices;
    return who
        + " had not heard of "
        + String.join(" or ", new TreeSet<>(unheard))
        + (hashings > 1 ? ", so a pair may have been counted " + hashings + " times" : "");
  }
}
