package org.highwater.wire.frame;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.query.KeyPart;
import org.highwater.wire.codec.ByteSink;

class KeyLayoutTest {
  @Property(seed = "1")
  void aKeyIsPackedAsTheReferenceSays(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<KeyPart> parts = ModelRecord.randomKey(random);
    ModelRecord record = ModelRecord.random(random);
    KeyLayout layout = new KeyLayout(parts);

    byte[] packed = pack(layout, record, record.isV6In(parts));

    assertThat(packed).isEqualTo(record.packedKey(parts));
    assertThat(packed).hasSize(layout.bytes(record.isV6In(parts)));
    assertThat(packed.length).isLessThanOrEqualTo(KeyLayout.MAX_BYTES);
  }

  @Property(seed = "1")
  void aPackedKeyIsReadInTheOrderOfTheQuery(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<KeyPart> parts = ModelRecord.randomKey(random);
    ModelRecord record = ModelRecord.random(random);

    List<String> read = new ArrayList<>();
    for (Object part : new KeyLayout(parts).read(record.isV6In(parts), record.packedKey(parts))) {
      read.add(part instanceof String address ? ModelRecord.normalize(address) : part.toString());
    }

    assertThat(read).isEqualTo(parts.stream().map(record::text).toList());
  }

  private static byte[] pack(KeyLayout layout, ModelRecord record, boolean v6) {
    ByteSink sink = new ByteSink();
    if (v6) {
      layout.writeV6(
          sink,
          record.srcHigh(),
          record.srcLow(),
          record.dstHigh(),
          record.dstLow(),
          record.header());
    } else {
      layout.writeV4(sink, record.v4Addresses(), record.header());
    }
    layout.writeWide(sink, record.ingress(), record.labels(), record.networks(), record.egress());
    return sink.toArray();
  }
}
