package org.highwater.coordinator.api.incident;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.highwater.coordinator.api.call.ArrayReply;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.core.json.Prefixes;
import org.highwater.core.list.LabelTable;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.query.Prefix;
import org.highwater.state.message.Incident;
import org.highwater.state.model.IncidentArchive;

/** Reads the incidents that are saved. */
public final class Incidents {
  private static final int DEFAULT_LIMIT = 100;

  private final Backend backend;

  public Incidents(Backend backend) {
    this.backend = backend;
  }

  /** Newest first. */
  public Reply list(Call call) {
    call.allowOnly("state", "target", "from", "from_epoch", "to", "to_epoch", "before", "limit");
    String state = call.parameters().get("state");
    if (state != null && !state.matches("open|ended")) {
      throw Problem.malformed("state", "must be open or ended");
    }
    long fromEpoch = call.epoch("from").orElse(0);
    long toEpoch = call.epoch("to").orElse(Long.MAX_VALUE);
    if (fromEpoch > toEpoch) {
      throw Problem.malformed("from", "must not be after to");
    }
    long before =
        Optional.ofNullable(call.parameters().get("before"))
            .map(
                id ->
                    numberOf(id)
                        .orElseThrow(
                            () -> Problem.malformed("before", "must be an id such as i-7")))
            .orElse(Long.MAX_VALUE);
    long limit = call.number("limit").orElse(DEFAULT_LIMIT);
    Predicate<Incident> hasTarget =
        Optional.ofNullable(call.parameters().get("target"))
            .map(this::isAbout)
            .orElse(incident -> true);
    backend.catchUp();
    return ArrayReply.of(
        "incidents",
        backend
            .state()
            .incidents()
            .newestFirst()
            .filter(
                entry ->
                    entry.number() < before
                        && entry.firstEpoch() <= toEpoch
                        && (entry.isOpen() || entry.lastEpoch() >= fromEpoch))
            .filter(entry -> state == null || entry.isOpen() == state.equals("open"))
            .map(IncidentArchive.Entry::incident)
            .filter(hasTarget)
            .limit(limit)
            .map(IncidentViews::summary)
            .iterator());
  }

  public Reply show(Call call) {
    String id = call.pathParameter("id");
    backend.catchUp();
    Incident incident =
        numberOf(id)
            .flatMap(backend.state().incidents()::find)
            .orElseThrow(
                () -> new Problem(Problem.Kind.NOT_FOUND, "no incident " + id + " is kept"));
    return Reply.json(IncidentViews.whole(incident, backend.state().deviceNames()));
  }

  private static Optional<Long> numberOf(String id) {
    return Optional.of(id)
        .filter(text -> text.matches("i-[1-9][0-9]{0,17}"))
        .map(text -> Long.parseLong(text.substring(2)));
  }

  /**
   * An address or prefix finds the targets that overlap it, and the label that it has now. Other
   * text finds a target, a title or an alert's key, in any case.
   */
  private Predicate<Incident> isAbout(String text) {
    Optional<Prefix> asked = Prefixes.parse(text);
    if (asked.isEmpty()) {
      return incident ->
          incident.getTargetValuesList().stream().anyMatch(text::equalsIgnoreCase)
              || IncidentViews.titleOf(incident).equalsIgnoreCase(text)
              || incident.getAlertsList().stream()
                  .anyMatch(alert -> alert.getKey().equalsIgnoreCase(text));
    }
    Map<String, Optional<String>> labelByList = new HashMap<>();
    return incident -> {
      String[] fieldAndList = incident.getTargetFields(0).split("@", 2);
      if (fieldAndList.length > 1) {
        return labelByList
            .computeIfAbsent(fieldAndList[1], list -> labelOf(asked.get(), list))
            .filter(incident.getTargetValues(0)::equals)
            .isPresent();
      }
      return Prefixes.parse(incident.getTargetValues(0))
          .filter(target -> target.covers(asked.get()) || asked.get().covers(target))
          .isPresent();
    };
  }

  /** That of the prefix's first address. */
  private Optional<String> labelOf(Prefix prefix, String list) {
    return backend
        .state()
        .catalog()
        .plan()
        .newestList(list)
        .map(ListVersion::content)
        .map(
            content -> {
              int number = content.table().labelOf(prefix.v6(), prefix.high(), prefix.low());
              return number == LabelTable.NONE ? null : content.labels().get(number - 1);
            });
  }
}
