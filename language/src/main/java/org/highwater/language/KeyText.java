package org.highwater.language;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Query;

/**
 * Reads a key as a person spells it, and gives its parts as answers list them. Text that no answer
 * of the query could list, or that could mean two keys, gives nothing.
 */
public final class KeyText {
  /** How a person reads and spells the empty key. */
  public static final String TOTAL = "total";

  /** Far above the longest key. It bounds the search for the ends of labels. */
  private static final int MAX_CHARS = 400;

  private KeyText() {}

  /** Commas or spaces set the parts apart. */
  public static Optional<List<Object>> parse(Query query, String text) {
    if (query.key().isEmpty()) {
      return text.isBlank() || text.equals(TOTAL) ? Optional.of(List.of()) : Optional.empty();
    }
    if (text.length() > MAX_CHARS) {
      return Optional.empty();
    }
    for (String separator : List.of("\\s*+,\\s*+", "[\\s,]++")) {
      List<String> parts = split(query, text, separator, "(.*?\\S)");
      if (!parts.isEmpty() && parts.equals(split(query, text, separator, "(.*\\S)"))) {
        return parse(query, parts);
      }
    }
    return Optional.empty();
  }

  public static Optional<List<Object>> parse(Query query, List<String> parts) {
    if (parts.size() != query.key().size()) {
      return Optional.empty();
    }
    List<Object> key = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      valueOf(query.key().get(i), parts.get(i)).ifPresent(key::add);
    }
    return key.size() == parts.size() ? Optional.of(key) : Optional.empty();
  }

  /** What to tell somebody whose text was no key. */
  public static String expectedBy(Query query) {
    return query.key().isEmpty()
        ? "must be " + TOTAL + ", since the query has no other key"
        : "must give one value for each of " + query.key() + ", with commas between them";
  }

  /** Empty if the text does not have the key's parts. */
  private static List<String> split(Query query, String text, String separator, String label) {
    String pattern =
        query.key().stream()
            .map(part -> part.isLabel() ? label : wordOf(part.field()))
            .collect(Collectors.joining(separator));
    Matcher parts = Pattern.compile(pattern).matcher(text.strip());
    return parts.matches()
        ? IntStream.rangeClosed(1, parts.groupCount()).mapToObj(parts::group).toList()
        : List.of();
  }

  /** Tables show a switch's name after its id. */
  private static String wordOf(Field field) {
    return field == Field.DEVICE ? "(\\d++)(?: \\(.*?\\))?" : "([^\\s,]++)";
  }

  private static Optional<Object> valueOf(KeyPart part, String text) {
    if (part.isLabel()) {
      return Optional.of(text);
    } else if (part.field().isAddress()) {
      return Prefixes.parse(text)
          .filter(prefix -> prefix.length() >= part.shortest(prefix.v6()))
          .filter(prefix -> prefix.length() <= part.longest(prefix.v6()))
          .map(prefix -> part.asPrefix() ? prefix.toString() : prefix.addressText());
    } else if (!text.matches("[0-9]{1,18}")) {
      return Optional.<Object>ofNullable(Vocabulary.PROTOCOLS.get(text.toLowerCase(Locale.ROOT)))
          .filter(number -> part.field() == Field.PROTO);
    }
    long number = Long.parseLong(text);
    if (number > part.field().max()) {
      return Optional.empty();
    }
    return number > Integer.MAX_VALUE ? Optional.of(number) : Optional.of((int) number);
  }
}
