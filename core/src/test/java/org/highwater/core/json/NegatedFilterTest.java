package org.highwater.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.highwater.core.query.Filter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NegatedFilterTest {
  @Test
  void negatedNumbersBecomeTheRangesThatRemain() {
    assertThat(parse("{'dst_port': [[1, 100]], 'not': {'dst_port': [53], 'device': [0]}}"))
        .isEqualTo(parse("{'dst_port': [[1, 52], [54, 100]], 'device': [[1, 1048575]]}"));
  }

  @Test
  void negatingEveryAddressIsNotTheSameAsNegatingNone() {
    assertThat(parse("{'src_ip': ['0.0.0.0/0', '::/0']}")).isEqualTo(Filter.ALL);
    assertThat(parse("{'not': {'src_ip': ['0.0.0.0/0', '::/0']}}").not().srcIp()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'proto': [6], 'not': {'proto': [6]}}",
        "{'not': {'src_as': [[0, 4294967295]]}}",
        "{'not': {'tcp_flags': {'mask': 0, 'value': 0}}}"
      })
  void aFilterThatLeavesNothingAsksForFlagsThatNoRecordHas(String json) {
    Filter filter = parse(json);
    assertThat(filter.flagValue() & ~filter.flagMask()).isNotZero();
  }

  @Test
  void aNegatedListOutweighsItsNegatedLabels() {
    assertThat(parse("{'not': {'src_ip': ['@own'], 'src_ip@own': ['a']}}"))
        .isEqualTo(parse("{'not': {'src_ip': '@own'}}"));
  }

  private static Filter parse(String json) {
    return FilterJson.parse(
        QueryJson.readTree(json.replace('\'', '"').getBytes(UTF_8)), DeviceNames.NONE);
  }
}
