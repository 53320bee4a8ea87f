package org.highwater.lab.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.oracle.ListHistory;

/** The versions of a record's one prefix list, by what its client sent and was told. */
public final class SavedLists {
  public static final String NAME = "chaos";

  /** Each replaces the one before from its first epoch. */
  private final TreeMap<Long, Call> byFirstEpoch = new TreeMap<>();

  public SavedLists(History history) {
    for (List<Call> attempts : history.attempts(Ask.PUT_LIST).values()) {
      attempts.stream()
          .filter(call -> call.status() == 200 || call.status() == 201)
          .findFirst()
          .ifPresent(
              call -> byFirstEpoch.put(call.requiredReply().path("first_epoch").asLong(), call));
    }
  }

  /** 0 before the first version. */
  public int versionIn(long epoch) {
    Map.Entry<Long, Call> saved = byFirstEpoch.floorEntry(epoch);
    return saved == null ? 0 : saved.getValue().requiredReply().path("version").asInt();
  }

  public ListHistory contents() {
    return new ListHistory.OfBodies(this::body);
  }

  /** Before the first version it gives that one, by which admission judged earlier traffic. */
  private JsonNode body(String name, long epoch) {
    Map.Entry<Long, Call> saved =
        Objects.requireNonNullElse(byFirstEpoch.floorEntry(epoch), byFirstEpoch.firstEntry());
    return Objects.requireNonNull(saved.getValue().request(), name);
  }

  public Set<Long> firstEpochs() {
    return byFirstEpoch.keySet();
  }
}
