package org.highwater.coordinator.alert;

import java.util.LinkedHashMap;
import java.util.function.LongFunction;
import org.highwater.core.answer.Answer;
import org.highwater.core.query.Query;
import org.highwater.state.model.SwitchRoster;
import org.jspecify.annotations.Nullable;

/** One query's answers. It remembers their coverage, so that looking back parses each only once. */
final class StoredAnswers {
  /** One look back reads two revisions of each epoch, and must not push out its own first. */
  private static final int MAX_REMEMBERED = 3 * WholeNetworkShare.LOOK_BACK_EPOCHS;

  private record Name(long epoch, int revision) {}

  private final LinkedHashMap<Name, Coverage> remembered = new LinkedHashMap<>();

  RevisionFollower.Answers through(AnswerReader reader, long query, LongFunction<Query> versionAt) {
    return new RevisionFollower.Answers() {
      @Override
      public @Nullable Answer read(long epoch, int revision) {
        AnswerReader.Parsed parsed = reader.read(query, epoch, revision);
        return parsed == null ? null : parsed.answer();
      }

      @Override
      public SwitchRoster roster() {
        return reader.roster();
      }

      @Override
      public @Nullable Coverage coverage(long epoch, int revision) {
        if (remembered.size() > MAX_REMEMBERED) {
          remembered.pollFirstEntry();
        }
        return remembered.computeIfAbsent(
            new Name(epoch, revision),
            name -> {
              Answer answer = read(epoch, revision);
              return answer == null ? null : Coverage.of(answer, versionAt.apply(epoch));
            });
      }
    };
  }
}
