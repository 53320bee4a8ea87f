package org.highwater.lab.bench.recorded;

import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.core.answer.DeviceSet;

/** The switches whose ids leave {@code index} when divided by {@code count}. */
public record FleetPart(int index, int count) {
  private static final Pattern TEXT = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})");

  public FleetPart {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("the parts of " + count + " are numbered from 0");
    }
  }

  /** Reads {@code 3/25}. */
  public static FleetPart parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a part is written as 3/25, and not as " + text);
    }
    return new FleetPart(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }

  public DeviceSet among(int switches) {
    BitSet ids = new BitSet();
    for (int id = index; id < switches; id += count) {
      ids.set(id);
    }
    return DeviceSet.copyOf(ids);
  }
}
