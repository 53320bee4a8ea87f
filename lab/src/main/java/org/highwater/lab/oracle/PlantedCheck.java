package org.highwater.lab.oracle;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.lab.oracle.Oracle.Claim;
import org.highwater.lab.oracle.Oracle.Wrong;
import org.highwater.lab.traffic.AddressPlan;
import org.highwater.lab.traffic.Workload;

/**
 * Checks answers against the three clauses for the planted keys alone. No other traffic has their
 * addresses, so this needs only the planted records, and is cheap enough for every answer.
 */
public final class PlantedCheck {
  private PlantedCheck() {}

  public static List<Wrong> check(Workload workload, List<Claim> claims) {
    Oracle oracle = new Oracle(Replay.ofPlanted(workload), 0);
    List<Wrong> wrong = new ArrayList<>();
    Oracle.byScope(claims.stream().filter(PlantedCheck::applies).toList())
        .forEach(
            (scope, group) -> {
              List<Question> questions = group.stream().map(PlantedCheck::question).toList();
              List<Truth> truths = oracle.truths(scope, questions);
              for (int i = 0; i < group.size(); i++) {
                Claim claim = group.get(i);
                List<String> faults =
                    Clauses.faultsAmong(
                        claim.answer(), truths.get(i), key -> isPlanted(claim.query(), key));
                if (!faults.isEmpty()) {
                  wrong.add(new Wrong(claim, faults));
                }
              }
            });
    return wrong;
  }

  private static boolean applies(Claim claim) {
    return claim.query().listNames().isEmpty()
        && claim.query().key().stream().anyMatch(PlantedCheck::keepsFirstOctet);
  }

  /** The answer's own threshold is taken on trust, as the total is not known here. */
  private static Question question(Claim claim) {
    Query query = claim.query();
    Query absolute = query.withThreshold(Threshold.absolute(claim.answer().threshold()));
    List<List<Object>> keys = Question.about(query, claim.answer()).keys();
    return new Question(absolute, keys.stream().filter(key -> isPlanted(query, key)).toList());
  }

  private static boolean isPlanted(Query query, List<Object> key) {
    for (int i = 0; i < Math.min(key.size(), query.key().size()); i++) {
      if (keepsFirstOctet(query.key().get(i))
          && key.get(i) instanceof String text
          && text.indexOf('.') == 3
          && AddressPlan.isPlanted(Integer.parseInt(text, 0, 3, 10))) {
        return true;
      }
    }
    return false;
  }

  private static boolean keepsFirstOctet(KeyPart part) {
    return part.field().isAddress() && part.shortest(false) >= 8;
  }
}
