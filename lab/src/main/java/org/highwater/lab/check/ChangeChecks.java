package org.highwater.lab.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.BiPredicate;
import org.highwater.lab.history.Entry.Ask;
import org.highwater.lab.history.Entry.Call;
import org.highwater.lab.history.History;

/** Checks what is shown of the prefix list and of a switch's name. One client changes both. */
final class ChangeChecks {
  private final History history;
  private final Findings findings;

  ChangeChecks(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  void run() {
    check(
        Ask.PUT_LIST,
        Ask.SHOW_LIST,
        (sent, shown) ->
            sent.path("entries").equals(shown.path("entries"))
                && sent.at("/columns/limit").equals(shown.at("/columns/limit")));
    check(
        Ask.NAME_SWITCH,
        Ask.SHOW_NAME,
        (sent, shown) -> sent.at("/names/0").equals(shown.at("/devices/0/name")));
  }

  private void check(Ask change, Ask show, BiPredicate<JsonNode, JsonNode> agree) {
    for (Call shown : history.calls(show)) {
      history.calls(change).stream()
          .filter(call -> call.sentMs() <= shown.sentMs())
          .reduce((earlier, later) -> later)
          .filter(last -> last.status() / 100 == 2 && shown.status() == 200)
          .ifPresent(
              last ->
                  findings.check(
                      Promise.CHANGE_KEPT,
                      agree.test(requireNonNull(last.request()), shown.requiredReply()),
                      "%s at %s at %d does not show the change that was acknowledged at %d",
                      show,
                      shown.coordinator(),
                      shown.sentMs(),
                      last.receivedMs()));
    }
  }
}
