package org.highwater.lab.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.Query;

/** Each record's threshold under a threshold by label, worked out in the plainest way. */
final class OwnThresholds {
  private final Field address;
  private final Labels labels;

  /** Negative if the key has the address, and not its label. */
  private final int labelPosition;

  private final Map<String, Double> byLabel = new HashMap<>();
  private final double otherwise;
  private final double floor;

  /** A label has its limit of the last of these epochs in which the list had it. */
  OwnThresholds(Query query, ListColumn column, ListHistory history, long firstEpoch, long epoch) {
    address = column.field();
    labels = new Labels(history.entries(column.list(), epoch));
    otherwise = query.threshold().stated();
    floor = query.threshold().atLeast();
    labelPosition = query.key().indexOf(KeyPart.label(address, column.list()));
    for (long each = labelPosition < 0 ? epoch : firstEpoch; each <= epoch; each++) {
      Map<String, String> texts = history.column(column.list(), column.column(), each);
      for (String label : history.entries(column.list(), each).values()) {
        String text = texts.get(label);
        byLabel.put(label, text == null ? otherwise : amount(text, query.windowSeconds()));
      }
    }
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

  double of(List<Object> key, Flow example) {
    String label =
        labelPosition < 0 ? labels.of(address, example) : (String) key.get(labelPosition);
    return Math.max(floor, byLabel.getOrDefault(label, otherwise));
  }

  double least() {
    return Math.max(floor, byLabel.values().stream().reduce(otherwise, Math::min));
  }
}
