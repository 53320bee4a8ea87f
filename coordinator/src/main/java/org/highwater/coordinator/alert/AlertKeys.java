package org.highwater.coordinator.alert;

import java.util.List;
import java.util.StringJoiner;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;
import org.highwater.language.KeyText;

/** How alerts name one query's keys. */
public final class AlertKeys {
  private final boolean hasTwoLabels;

  public AlertKeys(Query query) {
    hasTwoLabels = query.key().stream().filter(KeyPart::isLabel).count() > 1;
  }

  /** The key's own threshold, or else the answer's. */
  public static double thresholdOf(ListedKey listed, Answer answer) {
    return listed.threshold() == null ? answer.threshold() : listed.threshold();
  }

  /** The parts with spaces between them. Only two labels could then be read in two ways. */
  public String of(List<?> parts) {
    if (parts.isEmpty()) {
      return KeyText.TOTAL;
    }
    if (parts.size() == 1) {
      return String.valueOf(parts.get(0));
    }
    StringJoiner key = new StringJoiner(" ");
    for (Object value : parts) {
      String part = String.valueOf(value);
      key.add(hasTwoLabels ? part.replace("\\", "\\\\").replace(" ", "\\ ") : part);
    }
    return key.toString();
  }
}
