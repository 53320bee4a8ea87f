package org.highwater.coordinator.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.highwater.coordinator.api.Node.ADMIN;
import static org.highwater.state.machine.Samples.answer;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.highwater.coordinator.api.Follower.Event;
import org.highwater.core.answer.Answer;
import org.highwater.core.json.AnswerJson;
import org.highwater.core.json.SplitAnswer;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.AnswerState;
import org.highwater.state.machine.Samples;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamsTest extends TwoNodes {
  private long first;

  @BeforeEach
  void submitThree() {
    for (int i = 0; i < 3; i++) {
      first = a.submit().number("first_epoch");
    }
  }

  @Test
  void resumesWithoutAGapOnACoordinatorThatIsBehind() throws IOException {
    List<String> expected = new ArrayList<>(publish(first, 1));
    try (Follower atA = new Follower(a, ADMIN, "from_epoch=" + first, null)) {
      expected.addAll(publish(first + 1, 1));
      List<Event> seen = atA.take(4);
      try (Follower atB = new Follower(b, ADMIN, "from_epoch=" + (first + 9), seen.get(3).id())) {
        expected.addAll(publish(first + 2, 1));
        b.log().applyAll();
        List<Event> rest = atB.take(5);
        assertThat(rest).isEqualTo(atA.take(5));
        seen.addAll(rest);
      }
      assertThat(seen).extracting(Event::data).isEqualTo(expected);
    }
  }

  @Test
  void aStreamThatResumesAfterAForcedStartIsToldOfTheGap() throws IOException {
    publish(first, 1);
    long lastId;
    try (Follower open = new Follower(a, ADMIN, "from_epoch=" + first, null)) {
      lastId = open.take(3).get(2).id();
    }
    a.found();
    a.beginAt(Epochs.startMs(first + 9));
    List<String> later = publish(first + 10, 1);
    try (Follower resumed = new Follower(a, ADMIN, "", lastId);
        Follower fresh = new Follower(a, ADMIN, "from_epoch=" + first, null)) {
      assertThat(resumed.status).isEqualTo(410);
      assertThat(fresh.take(6)).extracting(Event::data).endsWith(later.get(2));
    }
  }

  @Test
  void aStreamThatAsksForTheAnswersThatSurvivedAForcedStartGetsAll() throws IOException {
    for (int epoch = 0; epoch < 40; epoch++) {
      publish(first + epoch, 2_000);
    }
    long beganMs = Epochs.startMs(first + 50);
    a.found();
    a.beginAt(beganMs);
    try (Follower slow = new Follower(a, ADMIN, "from_epoch=" + first, null)) {
      assertThat(slow.take(120)).hasSize(120);
    }
  }

  @Test
  void narrowsByQueryAndEpochEvenIfEpochsWerePublishedOutOfOrder() throws IOException {
    List<String> third = publish(first + 2, 1);
    publish(first, 1);
    List<String> second = publish(first + 1, 1);
    for (String queries : List.of("query=q-1,q-3", "query=q-1&query=q-3")) {
      try (Follower follower =
          new Follower(b, ADMIN, queries + "&from_epoch=" + (first + 1), null)) {
        assertThat(follower.take(4))
            .extracting(Event::data)
            .containsExactly(third.get(0), third.get(2), second.get(0), second.get(2));
      }
    }
    assertThat(b.get("/v1/answers/stream?query=q-4").status()).isEqualTo(404);
  }

  @Test
  void aClientThatStopsReadingHoldsUpNobodyAndMissesNothing() throws IOException {
    try (Follower stalled = new Follower(a, ADMIN, "", null);
        Follower live = new Follower(a, ADMIN, "", null)) {
      List<Integer> expected = new ArrayList<>();
      // About 55 MB: more than the socket's buffers and the replicated state's memory together.
      for (int epoch = 0; epoch < 100; epoch++) {
        List<String> published = publish(first + epoch, 2_000);
        assertThat(live.take(3)).extracting(Event::data).isEqualTo(published);
        published.forEach(json -> expected.add(json.hashCode()));
      }
      for (int hash : expected) {
        assertThat(stalled.take(1).get(0).data().hashCode()).isEqualTo(hash);
      }
    }
    assertThat(a.backend.metrics().counter("highwater.streams.stalls").count()).isPositive();
    assertThat(a.backend.metrics().counter("highwater.streams.disk.reads").count()).isPositive();
  }

  @Test
  void answersThatLackScatteredSwitchesAreStreamedFromMemory() throws IOException {
    List<String> scattered =
        Stream.of(2, 3)
            .map(
                step ->
                    IntStream.range(0, 100_000 / step)
                        .mapToObj(id -> "" + id * step)
                        .collect(Collectors.joining(",")))
            .toList();
    // About 26 MB as clients read them, which is more than the replicated state keeps in memory.
    List<Answer> answers = new ArrayList<>();
    for (int epoch = 0; epoch < 30; epoch++) {
      for (int query = 1; query <= 3; query++) {
        answers.add(
            Samples.answer(
                query, first + epoch, 0, scattered.get(epoch == 0 && query == 2 ? 1 : 0), 2));
      }
      // The parts of a larger proposal could reach the log in any order.
      a.publish(answers.subList(3 * epoch, answers.size()));
    }

    try (Follower whole = new Follower(a, ADMIN, "from_epoch=" + first, null);
        Follower top = new Follower(a, ADMIN, "top=1&from_epoch=" + first, null)) {
      for (Answer answer : answers) {
        String streamed = whole.take(1).getFirst().data();
        assertThat(AnswerJson.parse(streamed.getBytes(UTF_8))).isEqualTo(answer);
        assertThat(
                a.get("/v1/queries/q-%d/answers/%d".formatted(answer.query(), answer.epoch()))
                    .raw()
                    .body())
            .isEqualTo(streamed);
        assertThat(AnswerJson.parse(top.take(1).getFirst().data().getBytes(UTF_8)))
            .isEqualTo(answer.withKeys(answer.keys().subList(0, 1), null));
      }
    }
    assertThat(a.backend.metrics().counter("highwater.streams.disk.reads").count()).isZero();

    AnswerJson.HeadReader heads = new AnswerJson.HeadReader();
    AnswerState state = a.backend.state().answers();
    assertThat(state.after(state.positionBefore(first), (_, _) -> true, 1 << 20).events())
        .extracting(event -> heads.read(event.answer()))
        .isEqualTo(answers.stream().map(answer -> answer.withKeys(List.of(), null)).toList());
  }

  @Test
  void aStreamThatAsksForItGetsScatteredSwitchesOnlyWhenTheyChange() throws IOException {
    String scattered =
        IntStream.range(0, 50_000).mapToObj(id -> "" + 2 * id).collect(Collectors.joining(","));
    List<Answer> answers = new ArrayList<>();
    for (int epoch = 0; epoch < 2; epoch++) {
      for (int query = 1; query <= 3; query++) {
        answers.add(Samples.answer(query, first + epoch, 0, query == 2 ? "0-1" : scattered, 2));
      }
      a.publish(answers.subList(3 * epoch, answers.size()));
    }

    try (Follower once = new Follower(a, ADMIN, "switches=once&from_epoch=" + first, null)) {
      byte[] lists = null;
      int listsSent = 0;
      for (Answer answer : answers) {
        for (String line = once.line(); !line.startsWith("id: "); line = once.line()) {
          if (line.equals("event: switches")) {
            lists = SplitAnswer.listsOf(once.line().substring("data: ".length()).getBytes(UTF_8));
            listsSent++;
          }
        }
        byte[] data = once.line().substring("data: ".length()).getBytes(UTF_8);
        assertThat(data).hasSizeLessThan(1_000);
        assertThat(SplitAnswer.streamed(data, lists).join())
            .isEqualTo(a.backend.state().answers().read(answer.query(), answer.epoch(), 0));
      }
      assertThat(listsSent).isEqualTo(2);
    }
    assertThat(a.get("/v1/answers/stream?switches=never").status()).isEqualTo(400);
  }

  @Test
  void anAnswerThatStallsHalfwayArrivesWholeWithNoCommentInsideIt() throws Exception {
    List<String> published = publish(first, 40_000);
    Counter sent = a.backend.metrics().counter("highwater.streams.events");
    try (Follower stalled = new Follower(a, ADMIN, "from_epoch=" + first, null);
        Follower idle = new Follower(a, ADMIN, "", null)) {
      while (a.backend.metrics().counter("highwater.streams.stalls").count() == 0) {
        idle.line();
      }
      for (int line = 0; line < 6; line++) {
        idle.line();
      }
      assertThat(sent.count()).isLessThan(3);
      // Such large answers are proposed apart, and so in any order.
      assertThat(stalled.take(3))
          .extracting(event -> event.data().hashCode())
          .containsExactlyInAnyOrderElementsOf(published.stream().map(String::hashCode).toList());
    }
  }

  @Test
  void commentsComeOnlyWhileInTouch() throws Exception {
    b.log().cutOff = true;
    try (Follower silent = new Follower(b, ADMIN, "from_epoch=" + first, null);
        Follower healthy = new Follower(a, ADMIN, "from_epoch=" + first, null)) {
      for (int i = 0; i < 4; i++) {
        assertThat(healthy.line()).startsWith(":");
        assertThat(healthy.line()).isEmpty();
      }
      assertThat(silent.hasInput()).isFalse();
      b.log().cutOff = false;
      assertThat(silent.line()).startsWith(":");
    }
  }

  @Test
  void aPositionThatCannotBeResumedIsRefused() throws IOException {
    publish(first, 1);
    long last = a.backend.state().answers().lastPosition();
    passEpochs(20);
    assertThat(resumeAfter(last - 1)).isEqualTo(410);
    assertThat(resumeAfter(last)).isEqualTo(200);
    assertThat(resumeAfter(last + 1)).isEqualTo(400);
  }

  @Test
  void aQueryPastRetentionDoesNotEndAStreamOfOthers() throws IOException {
    a.send(ADMIN, "DELETE", "/v1/queries/q-1", null);
    publish(first, 1);
    passEpochs(20);
    assertThat(a.get("/v1/answers/stream?query=q-1").status()).isEqualTo(410);
    try (Follower follower = new Follower(a, ADMIN, "query=q-1,q-2", null)) {
      List<String> published = publish(first + 1, 1);
      assertThat(follower.take(1).get(0).data()).isEqualTo(published.get(1));
    }
  }

  @Test
  void aCoordinatorThatCatchesUpSendsARevokedTokenNothingFromAfterTheRevocation()
      throws IOException {
    Node.Response eve = a.issue("\"owner\": \"eve\", \"role\": \"viewer\"");
    try (Follower follower = new Follower(b, eve.text("token"), "", null)) {
      a.send(ADMIN, "DELETE", "/v1/tokens/" + eve.text("id"), null);
      publish(first, 1);
      b.log().applyAll();
      for (String line = follower.line(); line != null; line = follower.line()) {
        assertThat(line).doesNotStartWith("data:");
      }
    }
  }

  private int resumeAfter(long position) throws IOException {
    try (Follower follower = new Follower(a, ADMIN, "", position)) {
      return follower.status;
    }
  }

  private List<String> publish(long epoch, int keys) {
    List<Answer> answers =
        LongStream.rangeClosed(1, 3)
            .mapToObj(query -> answer(query, epoch, 0, "0-15", keys))
            .toList();
    a.publish(answers);
    return answers.stream()
        .map(
            answer -> new String(AnswerJson.write(answer, a.log().cluster), StandardCharsets.UTF_8))
        .toList();
  }
}
