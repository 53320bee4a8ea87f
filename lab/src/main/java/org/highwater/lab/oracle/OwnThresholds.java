package org.highwater.lab.oracle;

import java.util.HashMap;
import java.util.Map;
import org.highwater.core.query.Field;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Query;

/** Each record's threshold under a threshold by label, worked out in the plainest way. */
final class OwnThresholds {
  private final Field address;
  private final Labels labels;
  private final Map<String, Double> byLabel = new HashMap<>();
  private final double otherwise;

  OwnThresholds(Query query, ListColumn column, ListHistory history, long epoch) {
    address = column.field();
    labels = new Labels(history.entries(column.list(), epoch));
    otherwise = query.threshold().stated();
    history
        .column(column.list(), column.column(), epoch)
        .forEach((label, text) -> byLabel.put(label, amount(text, query.windowSeconds())));
  }

  private static double amount(String text, int seconds) {
    String[] words = text.split(" ", 2);
    double number = Double.parseDouble(words[0]);
    if (words.length == 1) {
      return number;
    }
    double perSecond = number * Math.pow(1000, 1 + "kMGT".indexOf(words[1].charAt(0)));
    return perSecond * seconds / (words[1].endsWith("bps") ? 8 : 1);
  }

  double of(Flow flow) {
    return byLabel.getOrDefault(labels.of(address, flow), otherwise);
  }

  double least() {
    return byLabel.values().stream().reduce(otherwise, Math::min);
  }
}
