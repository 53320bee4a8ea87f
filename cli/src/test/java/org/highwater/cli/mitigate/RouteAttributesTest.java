package org.highwater.cli.mitigate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.highwater.core.route.RouteAction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteAttributesTest {
  @ParameterizedTest
  @CsvSource({
    "65535:666, 192.0.2.1, 100::1, 0",
    "no-export, 192.0.2.1, 100::1, 0",
    "4259840666, 192.0.2.1, 100::1, 0",
    "64512:100:666, 192.0.2.1, 100::1, 1",
    "206000:666, 192.0.2.1, 100::1, 1",
    "65536:666, 192.0.2.1, 100::1, 1",
    "NO_EXPORT, 192.0.2.1, 100::1, 1",
    "'', 192.0.2.1, 100::1, 1",
    "blackhole, 192.0.2, 100::1/128, 2",
    "blackhole, 100::1, 192.0.2.1, 2"
  })
  void whatGoBgpWouldMisreadOrRefuseIsAMistake(String community, String v4, String v6, int count) {
    assertThat(new RouteAttributes(RouteAction.BLACKHOLE, List.of(community), v4, v6).mistakes())
        .hasSize(count);
  }
}
