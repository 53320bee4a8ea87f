package org.highwater.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
  private static final Pattern OUR_METHOD = Pattern.compile(",(org\\.highwater[\\w.]+)::([\\w*]+)");

  /** The JVM says nothing of a name that has changed, and the peak of memory would come back. */
  @Test
  void everyMethodThatTheCompilerIsToldOfExists() throws IOException, ClassNotFoundException {
    String options = Files.readString(Path.of("../deploy/jvm/switch.options"));
    List<MatchResult> named = OUR_METHOD.matcher(options).results().toList();
    assertThat(named).isNotEmpty();
    for (MatchResult each : named) {
      assertThat(Class.forName(each.group(1)).getDeclaredMethods())
          .as(each.group())
          .extracting(Method::getName)
          .anyMatch(name -> name.matches(each.group(2).replace("*", ".*")));
    }
  }
}
