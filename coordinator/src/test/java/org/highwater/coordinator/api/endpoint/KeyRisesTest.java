package org.highwater.coordinator.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.state.machine.Samples;
import org.junit.jupiter.api.Test;

class KeyRisesTest {
  @Test
  void onlyNewAnswersAndRevisionsAreParsed() {
    List<Answer> parsed = new ArrayList<>();
    KeyRises rises =
        new KeyRises(
            answer -> {
              parsed.add(answer);
              return answer.keys();
            });
    Answer kept = Samples.answer(1, 0, 1, "0-15", 0);
    List<Answer> quiet =
        List.of(Samples.answer(1, 1, 0, "2-15", 0), Samples.answer(1, 2, 0, "2-15", 0));
    assertThat(rises.anyShowsMore(quiet, kept)).isFalse();
    parsed.clear();

    Answer flood = Samples.answer(1, 2, 1, "1-15", 5);
    assertThat(rises.anyShowsMore(List.of(quiet.getFirst(), flood), kept)).isTrue();
    assertThat(parsed).containsExactly(kept, flood);
  }
}
