package org.highwater.coordinator.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.state.message.RouteReport.State.ANNOUNCED;
import static org.highwater.state.message.RouteReport.State.AWAITING_APPROVAL;
import static org.highwater.state.message.RouteReport.State.UNCONFIRMED;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.AlertProgress;
import org.highwater.state.message.RouteReport;
import org.junit.jupiter.api.Test;

class RouteWatchTest {
  private final List<CompletableFuture<Set<String>>> questions = new ArrayList<>();
  private final RouteWatch watch =
      new RouteWatch(
          destination -> {
            questions.add(new CompletableFuture<>());
            return questions.getLast();
          });
  private long nowMs;

  @Test
  void aRouteIsAnnouncedOnlyWhileRepliesListIt() {
    assertThat(shown(ANNOUNCED, "a", "b")).containsExactly(ANNOUNCED, ANNOUNCED);
    questions.getLast().complete(Set.of("a"));
    assertThat(shown(ANNOUNCED, "a", "b")).containsExactly(ANNOUNCED, UNCONFIRMED);
    assertThat(shown(ANNOUNCED, "a", "b")).containsExactly(ANNOUNCED, UNCONFIRMED);
    questions.getLast().complete(Set.of("b"));
    assertThat(shown(ANNOUNCED, "a", "b")).containsExactly(UNCONFIRMED, ANNOUNCED);
  }

  @Test
  void aReplySaysNothingOfARouteThatWasAnnouncedAfterItsQuestion() {
    shown(ANNOUNCED, "a");
    questions.getLast().complete(Set.of("a"));
    assertThat(shown(ANNOUNCED, "a", "b")).containsExactly(ANNOUNCED, ANNOUNCED);
  }

  @Test
  void aNewLeaderKeepsARouteUnconfirmedUntilAReplyListsIt() {
    assertThat(shown(UNCONFIRMED, "a")).containsExactly(UNCONFIRMED);
    questions.getLast().complete(Set.of("a"));
    assertThat(shown(UNCONFIRMED, "a")).containsExactly(ANNOUNCED);
  }

  @Test
  void aDestinationWithoutAnnouncedRoutesIsNotAsked() {
    assertThat(shown(AWAITING_APPROVAL, "a")).containsExactly(AWAITING_APPROVAL);
    assertThat(questions).isEmpty();
  }

  @Test
  void aRouteThatOneReplyListedHasBeenSentWhateverComesLater() {
    RouteReport unconfirmed = RouteReport.newBuilder().setState(UNCONFIRMED).addRoutes("a").build();
    RouteReport first = RouteWatch.following(null, unconfirmed);
    assertThat(shown(first).getNeverSent()).isTrue();
    questions.getLast().complete(Set.of());
    assertThat(shown(first).getNeverSent()).isTrue();
    shown(first);
    questions.getLast().complete(Set.of("a"));
    assertThat(shown(first).getNeverSent()).isFalse();
    shown(first);
    questions.getLast().complete(Set.of());

    assertThat(shown(RouteWatch.following(first, unconfirmed))).isEqualTo(unconfirmed);
  }

  private RouteReport shown(RouteReport delivered) {
    nowMs += RouteWatch.PAUSE_MS;
    AlertProgress rule = AlertProgress.newBuilder().putRoutes("key", delivered).build();
    return watch
        .check(AlertDestination.getDefaultInstance(), List.of(rule), nowMs)
        .getFirst()
        .getRoutesOrThrow("key");
  }

  /** Each route is an alert's of its own, and was last delivered in this state. */
  private List<RouteReport.State> shown(RouteReport.State delivered, String... routes) {
    List<AlertProgress> rules = new ArrayList<>();
    for (String route : routes) {
      RouteReport report = RouteReport.newBuilder().setState(delivered).addRoutes(route).build();
      rules.add(AlertProgress.newBuilder().putRoutes("key", report).build());
    }
    nowMs += RouteWatch.PAUSE_MS;
    return watch.check(AlertDestination.getDefaultInstance(), rules, nowMs).stream()
        .map(progress -> progress.getRoutesOrThrow("key").getState())
        .toList();
  }
}
