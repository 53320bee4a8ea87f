package org.highwater.lab.check;

import com.fasterxml.jackson.databind.JsonNode;
import org.highwater.lab.history.Entry.Attack;
import org.highwater.lab.history.History;

/**
 * What came of each attack. That answers stay true and on time meanwhile, and that no process ends,
 * is checked as in any other run.
 */
final class AttackChecks {
  private final History history;
  private final Conditions conditions;
  private final Findings findings;

  AttackChecks(History history, Conditions conditions, Findings findings) {
    this.history = history;
    this.conditions = conditions;
    this.findings = findings;
  }

  void run() {
    for (Attack attack : history.attacks) {
      // A coordinator that is paused or behind may not answer, or have heard of a revocation.
      if (conditions.majority(attack.fromMs(), attack.untilMs()).contains(attack.coordinator())) {
        check(attack);
      }
    }
  }

  private void check(Attack attack) {
    JsonNode outcome = attack.outcome();
    String detail = outcome.path("detail").asText();
    boolean namesAttacker = detail.matches("(?s).*[Ss]witch " + history.run.attacker() + "\\b.*");
    switch (attack.kind()) {
      case UNFINISHED_BODY ->
          check(
              Promise.TOKEN_FIRST, attack, outcome.path("status_line").asText().contains(" 401 "));
      case OTHER_WIRE_VERSION ->
          check(Promise.WIRE_VERSION, attack, !outcome.path("served").asBoolean());
      case FALSE_STATISTICS -> check(Promise.FALSE_CLAIMS, attack, !namesAttacker);
      case REVOKED_KEY -> check(Promise.REVOCATION, attack, !outcome.path("served").asBoolean());
      case STOLEN_SECRET -> check(Promise.REVOCATION, attack, !outcome.path("in_use").asBoolean());
      case QUERY_BEYOND_SAMPLES ->
          check(
              Promise.SAMPLES,
              attack,
              outcome.path("verdict").asText().equals("does_not_fit")
                  && !outcome.path("offer").isEmpty());
    }
  }

  private void check(Promise promise, Attack attack, boolean holds) {
    findings.check(promise, holds, "%s", attack);
  }
}
