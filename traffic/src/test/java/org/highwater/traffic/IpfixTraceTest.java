package org.highwater.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.highwater.traffic.Ipfix.PLAIN;
import static org.highwater.traffic.Ipfix.message;
import static org.highwater.traffic.Ipfix.optionsTemplate;
import static org.highwater.traffic.Ipfix.plain;
import static org.highwater.traffic.Ipfix.plainRow;
import static org.highwater.traffic.Ipfix.set;
import static org.highwater.traffic.Ipfix.shorts;
import static org.highwater.traffic.Ipfix.template;
import static org.highwater.traffic.Octets.big;
import static org.highwater.traffic.Octets.join;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.traffic.ipfix.IpfixWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IpfixTraceTest {
  private record Field(byte[] specifier, byte[] value) {
    static Field integer(int element, long value, Random random) {
      int least = Math.max(1, (71 - Long.numberOfLeadingZeros(value)) / 8);
      int length = least + random.nextInt(9 - least);
      return new Field(shorts(element, length), big().ints(length, value).bytes());
    }

    static Field address(int element, String text) {
      byte[] value = big().address(text).bytes();
      return new Field(shorts(element, value.length), value);
    }

    /** Enterprise elements reuse the numbers of those that are read. */
    static Field foreign(Random random) {
      byte[] value = new byte[random.nextInt(300)];
      random.nextBytes(value);
      boolean variable = random.nextInt(4) == 0;
      int length = variable ? 0xffff : value.length;
      byte[] specifier =
          random.nextBoolean()
              ? shorts(0x8001 + random.nextInt(12), length, 0, 9)
              : shorts(82, length);
      Octets encoded = big();
      if (variable && value.length < 255 && random.nextBoolean()) {
        encoded.ints(1, value.length);
      } else if (variable) {
        encoded.ints(1, 255).ints(2, value.length);
      }
      return new Field(specifier, encoded.add(value).bytes());
    }
  }

  @Property(tries = 300, seed = "1")
  void readsAnyTemplateWithTheElements(@ForAll long seed, @ForAll boolean v6) {
    Random random = new Random(seed);
    Row row =
        new Row(
            1_800_000_000_000L + random.nextInt(),
            v6 ? "ffff:db8::8000:0:0:1" : "255.0.0.1",
            v6 ? "::2" : "0.0.0.2",
            random.nextInt(1 << 16),
            random.nextInt(256),
            6,
            random.nextInt(512),
            1 + (random.nextLong() >>> (2 + random.nextInt(62))),
            random.nextLong() >>> (1 + random.nextInt(63)));
    List<Field> fields = new ArrayList<>();
    fields.add(new Field(shorts(153, 8), big().ints(8, row.timeMs()).bytes()));
    fields.add(Field.address(v6 ? 27 : 8, row.src()));
    fields.add(Field.address(v6 ? 28 : 12, row.dst()));
    Map.of(7, row.srcPort(), 11, row.dstPort(), 4, row.proto(), 6, row.flags()).entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(field -> fields.add(Field.integer(field.getKey(), field.getValue(), random)));
    fields.add(Field.integer(2, row.packets(), random));
    fields.add(Field.integer(1, row.bytes(), random));
    for (int i = random.nextInt(5); i > 0; i--) {
      fields.add(Field.foreign(random));
    }
    Collections.shuffle(fields, random);
    byte[] specifiers = join(fields.stream().map(Field::specifier).toArray(byte[][]::new));
    byte[] record = join(fields.stream().map(Field::value).toArray(byte[][]::new));
    byte[] padding = new byte[random.nextInt(8)];

    assertThat(
            Row.read(
                message(1, 0, set(2, shorts(999, fields.size()), specifiers, padding)),
                message(1, 0, set(999, record, record, padding), set(999, record))))
        .containsExactly(row, row, row);
  }

  @Test
  void inputInterfacesSurviveWritingAndReading(@TempDir Path dir) throws IOException {
    int[] interfaces = {0, 7, 7, 0, -1, 1 << 30};
    RecordBatch batch = new RecordBatch();
    for (int each : interfaces) {
      batch.add(1, 0, 1, 0, 2, Header.of(each == 7, 1, 2, 17, 0), 1, 100);
      batch.setLastInIf(each);
    }
    try (IpfixWriter writer = IpfixWriter.create(dir.resolve("trace"))) {
      writer.write(batch);
    }
    Arrays.fill(batch.inIf, 99);
    try (RecordSource source = Traces.open(dir.resolve("trace"), 0)) {
      source.read(batch);
    }
    assertThat(Arrays.copyOf(batch.inIf, batch.size)).containsExactly(interfaces);
  }

  @Test
  void anEmptyFileIsAnIdleSwitch(@TempDir Path dir) throws IOException {
    try (RecordSource source = Traces.open(Files.createFile(dir.resolve("idle")), 0)) {
      assertThat(Row.drain(source)).isEmpty();
      assertThat(source.completeUntilMs(0)).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void skipsOptionsEvenIfTheyLookLikeTraffic() {
    byte[] options = optionsTemplate(300, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 10, 2);
    assertThat(
            Row.read(
                message(1, 0, PLAIN, options, set(300, plain(1, 0)), set(9, new byte[5])),
                message(1, 0),
                message(1, 0, set(256), set(256, plain(2, 0)))))
        .containsExactly(plainRow(2));
  }

  @Test
  void skipsAnyOtherElementOfVariableLength() {
    for (int element = 13; element < 600; element++) {
      if (!List.of(27, 28, 153).contains(element)) {
        byte[] layout =
            template(256, 153, 8, 8, 4, 12, 4, 4, 1, 2, 4, 1, 4, 10, 2, element, 0xffff);
        byte[] data = set(256, plain(1, 0), big().ints(1, 20).bytes(), new byte[20]);

        assertThat(Row.read(message(1, 0, layout, data))).containsExactly(plainRow(1));
      }
    }
  }

  @Test
  void templatesBelongToTheirDomainAndCanBeRedefined() {
    byte[] swapped = template(256, 153, 8, 12, 4, 8, 4, 4, 1, 2, 4, 1, 4, 10, 2);
    byte[] data = set(256, plain(1, 0));
    assertThat(
            Row.read(
                message(1, 0, PLAIN),
                message(-1, 0, swapped, data),
                message(1, 0, data, swapped, data)))
        .extracting(Row::src)
        .containsExactly("200.0.0.2", "10.0.0.1", "200.0.0.2");
  }

  @Test
  void withdrawnAndUnusableTemplatesAreCounted() {
    byte[] data = set(256, plain(1, 0));
    RecordSource source =
        Row.trace(
            join(
                message(2, 0, PLAIN),
                message(1, 0, PLAIN, data, set(2, shorts(256, 0)), data),
                message(1, 0, PLAIN, set(3, shorts(3, 0)), data, set(2, shorts(2, 0)), data),
                message(1, 0, template(256, 8, 4, 12, 4), data),
                message(2, 0, data)));
    assertThat(Row.drain(source)).hasSize(3);
    assertThat(source.counters())
        .isEqualTo(Map.of("sets_without_template", 2L, "sets_unusable", 1L));
  }

  @Test
  void flowsThatCannotBeReadSpoilTheEpochsBetweenTheRecordsAroundThem() {
    byte[] noProtocol = template(257, 153, 8, 8, 4, 12, 4, 2, 4, 1, 4);
    byte[] byMacAddress = template(258, 153, 8, 56, 6, 2, 4, 1, 4);
    RecordSource source =
        Row.trace(
            message(
                1,
                0,
                join(PLAIN, noProtocol, byMacAddress, optionsTemplate(259, 149, 4, 2, 4)),
                join(set(256, plain(1_000, 0)), set(258, new byte[22]), set(259, new byte[8])),
                join(set(256, plain(6_000, 0)), set(257, new byte[24])),
                join(set(256, plain(11_000, 0), plain(21_000, 0)), set(260, new byte[24])),
                set(256, plain(22_000, 0))));
    assertThat(Row.drain(source)).hasSize(5);
    assertThat(List.of(0, 1, 2, 3, 4, 5).stream().filter(epoch -> source.quality(epoch).complete()))
        .containsExactly(0, 3, 5);
  }

  /** The switch restarts after the trace's end, or in a quiet stretch of it. */
  @Test
  void aSetThatWasSkippedLongBeforeARestartSpoilsNothingAfterIt() {
    byte[] sets = join(PLAIN, set(260, new byte[24]), set(256, plain(1_000, 0)));
    for (byte[] after : List.of(new byte[0], set(256, plain(60_000, 0)))) {
      RecordSource source = Row.trace(message(1, 0, sets, after));
      source.skipTo(20_000);
      Row.drain(source);
      assertThat(source.quality(5).complete()).isTrue();
    }
    RecordSource source = Row.trace(message(1, 0, sets, set(260, new byte[24])));
    source.skipTo(20_000);
    Row.drain(source);
    assertThat(source.quality(5).complete()).as("with no record after it").isFalse();
  }

  @Test
  void aFileOfWhichNothingCanBeReadIsNoIdleSwitch() {
    RecordSource source =
        Row.trace(message(1, 0, template(256, 153, 8, 8, 4, 12, 4), set(256, new byte[16])));
    assertThat(Row.drain(source)).isEmpty();
    assertThat(source.quality(360_000_000).complete()).isFalse();
    assertThat(source.problem()).startsWith("sets_unusable");
    assertThat(Row.trace(new byte[0]).quality(360_000_000)).isEqualTo(InputQuality.EXACT);
  }

  @Test
  void aTemplateWithBothFamiliesGivesTheOneThatIsFilledIn() {
    byte[] both = template(256, 153, 8, 8, 4, 12, 4, 27, 16, 28, 16, 4, 1, 2, 1, 1, 1);
    Octets v4 = big().ints(8, 1).ints(4, 1, 2).add(new byte[32]).ints(1, 1, 1, 1);
    Octets v6 = big().ints(8, 1, 0, 0, 1, 0, 2).ints(1, 1, 1, 1);
    assertThat(Row.read(message(1, 0, both, set(256, v4.bytes(), v6.bytes()))))
        .extracting(Row::dst)
        .containsExactly("0.0.0.2", "::2");
  }

  @Test
  void keepsToTheEdge() {
    byte[] trace = message(1, 0, PLAIN, set(256, plain(1, 7), plain(2, 8)));
    assertThat(Row.drain(Row.trace(trace, "8"))).containsExactly(plainRow(2));
  }

  @Test
  void shiftsAndSkipsOnlyTheLeadingRecords(@TempDir Path dir) throws IOException {
    byte[] data = set(256, plain(1, 0), plain(5, 0), plain(2, 0));
    Path file = Files.write(dir.resolve("t"), message(1, 0, PLAIN, data));
    try (RecordSource source = Traces.open(file, 1000)) {
      source.skipTo(1005);
      assertThat(Row.drain(source)).containsExactly(plainRow(1005), plainRow(1002));
    }
  }

  @Test
  void givesTheRecordsBeforeDamageAndThenItsPlace() {
    byte[] good = message(1, 0, PLAIN, set(256, plain(1, 0)));
    Map<String, byte[]> damaged =
        Map.of(
            "byte 83: a message of 83 bytes is cut short", Arrays.copyOf(good, 40),
            "byte 83: a message header is cut short", new byte[3],
            "byte 83: a message has version 0, not 10", new byte[16],
            "byte 99: a set does not fit its message", message(1, 0, shorts(256, 0)),
            "byte 103: a record's time is out of range", message(1, 0, set(256, plain(-1, 0))),
            "byte 107: template 257 describes empty records", message(1, 0, template(257, 8, 0)),
            "byte 107: template 257 is longer than its set", message(1, 0, set(2, shorts(257, 9))));
    damaged.forEach(
        (problem, tail) -> {
          RecordSource source = Row.trace(join(good, tail));
          RecordBatch batch = new RecordBatch();
          source.read(batch);
          assertThat(Row.of(batch)).containsExactly(plainRow(1));
          assertThatThrownBy(() -> source.read(batch))
              .isInstanceOf(TraceException.class)
              .hasMessage("trace: " + problem);
        });
  }

  @Test
  void readsTheLongestMessages() {
    byte[] data = set(256, Collections.nCopies(2_400, plain(1, 0)).toArray(byte[][]::new));
    byte[] longest = message(1, 0, data, set(9, new byte[65_535 - 20 - data.length]));
    assertThat(Row.read(message(1, 0, PLAIN), longest, longest)).hasSize(4_800);
  }

  @Property(tries = 10, seed = "1")
  void readsWhatItsWriterWrote(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<Row> written = new ArrayList<>();
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (IpfixWriter writer = new IpfixWriter(file)) {
      for (int batches = random.nextInt(16); batches > 0; batches--) {
        RecordBatch batch = new RecordBatch();
        while (!batch.isFull()) {
          boolean v6 = random.nextInt(5) == 0;
          batch.add(
              random.nextLong() >>> 20,
              v6 ? random.nextLong() : 0,
              random.nextLong() >>> (v6 ? 0 : 32),
              v6 ? random.nextLong() : 0,
              random.nextLong() >>> (v6 ? 0 : 32),
              Header.of(
                  v6, random.nextInt(), random.nextInt(), random.nextInt(8), random.nextInt()),
              random.nextLong() >>> 32,
              random.nextLong() >>> (30 + random.nextInt(8)));
        }
        writer.write(batch);
        written.addAll(Row.of(batch));
      }
    }
    assertThat(Row.read(file.toByteArray())).isEqualTo(written);
  }
}
