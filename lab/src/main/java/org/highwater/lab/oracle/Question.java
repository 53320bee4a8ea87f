package org.highwater.lab.oracle;

import java.util.List;
import java.util.Objects;
import org.highwater.core.answer.Answer;
import org.highwater.core.query.Query;

/**
 * What the oracle is asked.
 *
 * @param keys whose true values are wanted even if they are below the threshold
 * @param floor the values of all keys from this up are wanted too
 */
public record Question(Query query, List<List<Object>> keys, double floor) {
  public Question(Query query, List<List<Object>> keys) {
    this(query, keys, Double.POSITIVE_INFINITY);
  }

  public static Question of(Query query) {
    return new Question(query, List.of());
  }

  public static Question about(Query query, Answer answer) {
    return new Question(
        query,
        answer.keys().stream().map(Answer.ListedKey::key).toList(),
        Objects.requireNonNullElse(answer.unlistedUpper(), Double.POSITIVE_INFINITY));
  }
}
