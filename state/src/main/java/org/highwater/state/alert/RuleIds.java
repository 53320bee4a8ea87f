package org.highwater.state.alert;

/** How users know alert rules. */
public final class RuleIds {
  private RuleIds() {}

  public static String of(long ruleNumber) {
    return "a-" + ruleNumber;
  }
}
