package org.highwater.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.highwater.core.time.Epochs;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The console carries on while processes fail under it, and says what that cost. */
class ConsoleFaultsIT extends ConsoleLab {
  private final List<String> frozen = new ArrayList<>();

  @AfterEach
  void recover() throws IOException {
    cluster.resume(frozen.toArray(String[]::new));
    frozen.clear();
    cluster.awaitHealthy();
  }

  @Test
  void outlivesTheCoordinatorThatServedItAndThenItsMajority() throws IOException {
    browser.go("queries/" + heavy.id());
    long first = awaitEpoch(heavy.firstEpoch());
    browser.awaitText(".connection", "coordinator-0");

    cluster.kill("coordinator-0");
    awaitEpoch(Epochs.at(System.currentTimeMillis()));
    browser.awaitText("nav", "1 down");
    browser.go("new");
    browser.type("[name=name]", "after-failover");
    browser.type("textarea", "SELECT proto HAVING packets > 10% WITHIN 20%");
    browser.clickButton("Submit");
    browser.awaitText("h1", "after-failover");
    assertThat(client.list()).hasSize(2);

    cluster.restart("coordinator-0");
    cluster.awaitHealthy();

    // A frozen coordinator closes no connection, so only its silence tells.
    browser.go("queries/" + heavy.id());
    browser.awaitText(".connection", "Live from ");
    String inUse = browser.texts(".connection").get(0).replace("Live from ", "");
    freeze(inUse);
    awaitEpoch(Epochs.at(System.currentTimeMillis()));

    String second = inUse.equals("coordinator-0") ? "coordinator-1" : "coordinator-0";
    freeze(second);
    browser.awaitText(".notice", "Not live");
    browser.awaitText(".notice", "Overdue");
    cluster.resume(second);
    long last = awaitEpoch(Epochs.at(System.currentTimeMillis()));
    browser.await("the warning to go", () -> !browser.texts("main").get(0).contains("Not live"));
    cluster.resume(inUse);

    long late =
        LongStream.rangeClosed(first, last)
            .filter(epoch -> client.answer(heavy.id(), epoch).orElseThrow().late())
            .findFirst()
            .orElseThrow();
    browser.go("queries/" + heavy.id() + "?epoch=" + late);
    browser.awaitText(".notice", "more than 3 s after");

    // The list's bars come from the stream alone, so a gap there is an event that was lost.
    browser.go("queries?search=heavy-prefixes");
    browser.await("one row", () -> browser.texts(".strip").size() == 1);
    assertThat(browser.has(".strip :not(.none) + .none")).isFalse();
    assertThat(browser.texts(".strip :not(.none)"))
        .hasSizeGreaterThan((int) Math.min(23, last - first));
  }

  @Test
  void showsWhoIsMissingAndThenTheRevision() throws IOException {
    browser.go("queries/" + heavy.id());
    awaitEpoch(heavy.firstEpoch());
    freeze("switch-2");
    browser.awaitText(".notice", "entered at 2-3 is not counted");
    long partial = shownEpoch();
    browser.press("f");
    browser.awaitText(".troubled-switches", "Switch 3");
    cluster.resume("switch-2");

    browser.go("queries/" + heavy.id() + "?epoch=" + partial);
    browser.awaitText(".notice", "Revised");
    browser.awaitText(".figure", "4 of 4");
    browser.clickButton("First answer");
    browser.awaitText(".figure", "2 of 4");
    browser.awaitText(".notice", "2 switches missing");
  }

  private void freeze(String name) throws IOException {
    frozen.add(name);
    cluster.pause(name);
  }
}
