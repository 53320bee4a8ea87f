package org.highwater.state.alert;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.highwater.core.query.Query;
import org.highwater.state.model.StoredList;

/** Finds who, besides a rule's owner and the administrators, can change what the rule fires on. */
public final class RuleOwnership {
  private RuleOwnership() {}

  /**
   * Returns a clause for the query and for each of its lists that another owner has.
   *
   * @param lists finds a list by its name
   */
  public static List<String> objections(
      String ruleOwner,
      String queryOwner,
      Query query,
      Function<String, Optional<StoredList>> lists) {
    List<String> objections = new ArrayList<>();
    String clause = "%s belongs to %s, who could decide what a rule of %s drops";
    if (!queryOwner.equals(ruleOwner)) {
      objections.add(clause.formatted("the query", queryOwner, ruleOwner));
    }
    for (String name : query.listNames()) {
      lists
          .apply(name)
          .map(StoredList::owner)
          .filter(owner -> !owner.equals(ruleOwner))
          .ifPresent(
              owner -> objections.add(clause.formatted("the list " + name, owner, ruleOwner)));
    }
    return objections;
  }
}
