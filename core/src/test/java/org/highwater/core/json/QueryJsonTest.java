package org.highwater.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.highwater.core.query.Field;
import org.highwater.core.query.Filter;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryJsonTest {
  /** A valid query, with these fields in place of its own. */
  private static Query with(String fields) {
    ObjectNode json = tree("'key':['dst_ip/24'],'measure':'bytes','epsilon':0.1");
    json.setAll(tree("'threshold':{'share':0.01}"));
    return QueryJson.parse(json.setAll(tree(fields)));
  }

  private static ObjectNode tree(String fields) {
    return (ObjectNode) QueryJson.readTree(("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8));
  }

  @Test
  void aNameOfOnlySpacesIsNoName() {
    assertThat(with("'name':'  '").name()).isEmpty();
  }

  @Test
  void fillsInDefaults() {
    Query query = with("");
    assertThat(query.key()).containsExactly(KeyPart.prefix(Field.DST_IP, 24, 48));
    assertThat(query.threshold()).isEqualTo(Threshold.shareOfTotal(0.01));
    assertThat(query.delta()).isEqualTo(1e-6);
    assertThat(QueryJson.parse(QueryJson.write(query))).isEqualTo(query);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'colour':1                                 | colour
          'name':7                                   | name
          'name':'a\\u001b[2J'                       | name
          'key':null                                 | key
          'key':'src_ip'                             | key
          'key':['vlan']                             | key[0]
          'key':['src_ip/33']                        | key[0]
          'key':['src_ip/24/129']                    | key[0]
          'key':['proto/8']                          | key[0]
          'key':['src_ip','src_ip/8']                | key[1]
          'measure':'flows'                          | measure
          'measure':{'distinct':[]}                  | measure.distinct
          'measure':{'distinct':['src_ip']}          | threshold.share
          'threshold':{}                             | threshold
          'threshold':{'share':0.1,'absolute':1}     | threshold
          'threshold':{'share':1}                    | threshold.share
          'threshold':{'share':0.1,'of':'all'}       | threshold.of
          'threshold':{'absolute':0}                 | threshold.absolute
          'threshold':{'absolute':1e999}             | threshold.absolute
          'threshold':{'absolute':1,'of':'total'}    | threshold.of
          'epsilon':0                                | epsilon
          'epsilon':null                             | epsilon
          'epsilon':'0.1'                            | epsilon
          'epsilon':NaN                              | epsilon
          'epsilon':0.1,'epsilon':0.2                | epsilon
          'delta':1                                  | delta
          'filter':{'vlan':[1]}                      | filter.vlan
          'filter':{'proto':[]}                      | filter.proto
          'filter':{'proto':[256]}                   | filter.proto[0]
          'filter':{'src_port':[1,2.5]}              | filter.src_port[1]
          'filter':{'src_port':[[9,3]]}              | filter.src_port[0]
          'filter':{'tcp_flags':{'mask':2}}          | filter.tcp_flags.value
          """)
  void namesTheFieldAtFault(String fields, String field) {
    assertThatExceptionOfType(InvalidQueryException.class)
        .isThrownBy(() -> with(fields))
        .withMessageStartingWith(field + ": ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "[]", "{} {}", "{"})
  void refusesWhatIsNotOneObject(String json) {
    assertThatExceptionOfType(InvalidQueryException.class)
        .isThrownBy(() -> QueryJson.parse(json.getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "", "10/8", "010.0.0.1", "1.2.3.256", "1.2.3.*", "1.2.3.4/33", "1.2.3.4/255.0.0.0",
        "::/129", "fe80::1%eth0", "1::2::3", ":::", "1:2:3", "localhost", " 1.2.3.4"
      })
  void readsOnlyPlainAddresses(String text) {
    assertThat(Prefixes.parse(text)).isEmpty();
  }

  @Test
  void aMappedAddressStaysInItsFamily() {
    assertThat(Prefixes.parse("::ffff:1.2.3.4"))
        .contains(new Prefix(true, 0, 0xffff01020304L, 128));
    assertThat(new Prefix(true, 0, 0xffff01020304L, 120)).hasToString("::ffff:1.2.3.0/120");
    assertThat(Prefixes.parse("255.2.3.4")).contains(new Prefix(false, 0, 0xff020304L, 32));
  }

  @Test
  void twoSpellingsOfAFilterAreEqual() {
    assertThat(
            with("'filter':{'src_port':[9,[1,5],6,2],"
                    + "'dst_ip':['::1','10.0.1.0/24','10.0.0.9','10.0.0.0/24']}")
                .filter())
        .isEqualTo(
            with("'filter':{'dst_ip':['10.0.0.0/23','::1/128'],'src_port':[[1,6],9]}").filter());
    assertThat(with("'filter':{'proto':[[0,255]],'src_ip':['::/0','0.0.0.0/0']}").filter())
        .isEqualTo(Filter.ALL);
  }

  @Property(seed = "1")
  void mergedPrefixesCoverTheSameAddressesInOneWay(
      @ForAll @Size(min = 1, max = 24) List<@IntRange(max = 255) Integer> picks) {
    List<Prefix> prefixes =
        picks.stream().map(pick -> new Prefix(false, 0, pick / 4, 32 - pick % 4)).toList();
    List<Prefix> hosts = hosts(prefixes);
    assertThat(hosts(Prefixes.canonical(prefixes))).isEqualTo(hosts);
    assertThat(Prefixes.canonical(prefixes)).isEqualTo(Prefixes.canonical(hosts));
  }

  private static List<Prefix> hosts(List<Prefix> prefixes) {
    return LongStream.range(0, 128)
        .filter(host -> prefixes.stream().anyMatch(prefix -> prefix.contains(false, 0, host)))
        .mapToObj(host -> new Prefix(false, 0, host, 32))
        .toList();
  }
}
