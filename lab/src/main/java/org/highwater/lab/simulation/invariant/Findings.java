package org.highwater.lab.simulation.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** What one invariant found. It counts its checks, so that one which never applies is noticed. */
public final class Findings {
  private final List<String> violations = new ArrayList<>();
  private long checks;

  void require(boolean holds, Supplier<String> otherwise) {
    checks++;
    if (!holds) {
      violations.add(otherwise.get());
    }
  }

  public long checks() {
    return checks;
  }

  public List<String> violations() {
    return violations;
  }
}
