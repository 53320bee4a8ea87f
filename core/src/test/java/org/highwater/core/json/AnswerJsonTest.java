package org.highwater.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.answer.Answer;
import org.highwater.core.answer.Answer.ListedKey;
import org.highwater.core.answer.DeviceSet;
import org.junit.jupiter.api.Test;

class AnswerJsonTest {
  private static Answer answer(String reason, Long total, double epsilon) {
    return new Answer(
        81,
        359812345,
        0,
        reason == null ? Answer.Status.OK : Answer.Status.DEGRADED,
        reason,
        1799061730412L,
        reason != null,
        DeviceSet.parse("0-1711,1713-3999"),
        DeviceSet.parse("1712"),
        total,
        12.5,
        epsilon,
        1e-6,
        List.of(new ListedKey(List.of("203.0.113.0/24", 53), 1.31e12, 1.24e12, 1.38e12)));
  }

  @Test
  void writesWholeNumbersWithoutExponents() {
    assertThat(new String(AnswerJson.write(answer(null, 91234567890123L, 0.083)), UTF_8))
        .isEqualTo(
            """
            {"query":"q-81","epoch":359812345,"revision":0,"version":1,"status":"ok",\
            "published_at_ms":1799061730412,"contributors":"0-1711,1713-3999","missing":"1712","window_start_epoch":359812345,"gaps":{},\
            "total":91234567890123,"threshold":12.5,"epsilon":0.083,"delta":1.0E-6,\
            "keys":[{"key":["203.0.113.0/24",53],"estimate":1310000000000,\
            "lower":1240000000000,"upper":1380000000000}]}""");
  }

  @Test
  void readsWhatItWrites() {
    for (Answer answer : List.of(answer(null, Long.MAX_VALUE, 0), answer("a\nb", null, 1.5))) {
      assertThat(AnswerJson.parse(AnswerJson.write(answer))).isEqualTo(answer);
      assertThat(AnswerJson.parseHead(AnswerJson.write(answer)))
          .usingRecursiveComparison()
          .withEqualsForType(DeviceSet::equals, DeviceSet.class)
          .ignoringFields("keys")
          .isEqualTo(answer);
    }
  }

  @Test
  void anInfiniteBoundIsStillANumber() {
    byte[] json = AnswerJson.write(answer("no bound", null, Double.POSITIVE_INFINITY));
    assertThat(AnswerJson.parse(json).epsilon()).isEqualTo(Double.MAX_VALUE);
  }
}
