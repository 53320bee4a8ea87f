package org.highwater.core.list;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.ObjIntConsumer;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.highwater.core.flow.Hashing;
import org.highwater.core.query.Prefix;
import org.jspecify.annotations.Nullable;

/**
 * Prefixes with labels. An address has the label of the longest prefix that contains it. Labels are
 * numbered from 1 in their sorted order, and switches count and report those numbers. Immutable.
 *
 * <p>A list is held in the compressed form that is saved in the log and sent to switches, and this
 * class owns that layout. It has four sections, each a 4-byte length and a zlib stream, over the
 * prefixes in {@link Prefix#WIDEST_FIRST_BY_ADDRESS} order:
 *
 * <pre>
 * int  IPv4 prefixes     int  IPv6 prefixes     int  labels
 * shapes     for each prefix, its length, and how many leading bytes it shares with the one before
 * addresses  for each prefix, the other bytes that its length covers
 * numbers    each prefix's label number: all lowest bytes, then all middle bytes, then all highest
 * labels     for each, the bytes of UTF-8 that it shares with the one before, how many follow, and those
 * </pre>
 *
 * <p>A list may also have <em>columns</em>, which give labels their thresholds. Each adds two
 * sections, in the order of their names: its name in UTF-8, and its {@link ColumnValues}.
 */
public final class PrefixList {
  /** Chosen by judgement. journal/prefix-lists.md has what such a list costs a switch. */
  public static final int MAX_PREFIXES = 100_000;

  /** Chosen by judgement. */
  public static final int MAX_COLUMNS = 16;

  /** In all columns together. It bounds the memory of reading a request to some 50 MB more. */
  public static final int MAX_VALUES = 4 * MAX_PREFIXES;

  /** In UTF-8. */
  public static final int MAX_LABEL_BYTES = 128;

  /** The width of a label's number, here and in a key: enough for {@link #MAX_PREFIXES} labels. */
  public static final int NUMBER_BYTES = 3;

  /** What a list can be called. */
  public static final String NAME = "[A-Za-z0-9][A-Za-z0-9_.-]{0,63}";

  public static final PrefixList EMPTY = of(Map.of());

  private static final int HEAD_BYTES = 3 * Integer.BYTES;
  private static final int ADDRESS_BYTES = 16;

  private enum Section {
    SHAPES,
    ADDRESSES,
    NUMBERS,
    LABELS
  }

  private final byte[] encoded;
  private final int v4Prefixes;
  private final int v6Prefixes;
  private final int labelCount;

  /** A table is several times the size of the list, so it lasts only while somebody uses it. */
  private WeakReference<LabelTable> table = new WeakReference<>(null);

  private final Map<PrefixList, SoftReference<ListChange>> changes = new WeakHashMap<>();

  /** Labels can be a hundred times its size, and a version is kept for a minute after its end. */
  private WeakReference<List<String>> labels = new WeakReference<>(null);

  private SoftReference<LabelLookup> lookup = new SoftReference<>(null);

  private volatile long @Nullable [] labelDigests;

  /** By label number, a hash of its {@link VisibleText}. Null until a label is first looked up. */
  private volatile int @Nullable [] visibleHashes;

  /** By column, the least value in each unit. Null until it is first needed. */
  private @Nullable NavigableMap<String, List<ColumnValue>> leastValues;

  private double @Nullable [] addresses;

  private PrefixList(byte[] encoded) {
    require(encoded.length >= HEAD_BYTES);
    this.encoded = encoded;
    ByteBuffer head = ByteBuffer.wrap(encoded);
    v4Prefixes = head.getInt();
    v6Prefixes = head.getInt();
    labelCount = head.getInt();
    require(
        (v4Prefixes | v6Prefixes | labelCount | size()) >= 0
            && size() <= MAX_PREFIXES
            && labelCount <= size());
  }

  /**
   * Takes over what {@link #encoded} gave. This and any later call throw {@link
   * IllegalArgumentException} if they find it damaged.
   */
  public static PrefixList decode(byte[] encoded) {
    return new PrefixList(encoded);
  }

  /** Without columns. */
  public static PrefixList of(Map<Prefix, String> entries) {
    return of(entries, Map.of());
  }

  /**
   * @param entries at most {@link #MAX_PREFIXES}, whose labels pass {@link #isLabel}
   * @param columns by name and label. A value whose label no entry has is left out
   */
  public static PrefixList of(
      Map<Prefix, String> entries, Map<String, Map<String, ColumnValue>> columns) {
    List<Prefix> prefixes =
        entries.keySet().stream().sorted(Prefix.WIDEST_FIRST_BY_ADDRESS).toList();
    List<String> labels = entries.values().stream().distinct().sorted().toList();
    ByteArrayOutputStream shapes = new ByteArrayOutputStream();
    ByteArrayOutputStream addresses = new ByteArrayOutputStream();
    byte[] numbers = new byte[NUMBER_BYTES * prefixes.size()];
    byte[] last = {};
    for (int i = 0; i < prefixes.size(); i++) {
      Prefix prefix = prefixes.get(i);
      shapes.write(prefix.length());
      byte[] address = leadingBytes(prefix);
      int shared = sharedBytes(last, address);
      shapes.write(shared);
      addresses.write(address, shared, address.length - shared);
      last = address;
      int number = 1 + Collections.binarySearch(labels, entries.get(prefix));
      for (int place = 0; place < NUMBER_BYTES; place++) {
        numbers[place * prefixes.size() + i] = (byte) (number >>> (Byte.SIZE * place));
      }
    }
    int v6 = (int) prefixes.stream().filter(Prefix::v6).count();
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    all.writeBytes(
        ByteBuffer.allocate(HEAD_BYTES)
            .putInt(prefixes.size() - v6)
            .putInt(v6)
            .putInt(labels.size())
            .array());
    List<byte[]> sections =
        new ArrayList<>(
            List.of(shapes.toByteArray(), addresses.toByteArray(), numbers, frontCoded(labels)));
    for (var column : new TreeMap<>(columns).entrySet()) {
      sections.add(column.getKey().getBytes(UTF_8));
      sections.add(ColumnValues.encode(labels, column.getValue()));
    }
    for (byte[] section : sections) {
      byte[] packed = deflate(section);
      all.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(packed.length).array());
      all.writeBytes(packed);
    }
    return new PrefixList(all.toByteArray());
  }

  /** Labels are shown on terminals and stored as UTF-8, which has no lone surrogates. */
  public static boolean isLabel(String text) {
    return !text.isBlank()
        && text.codePoints()
            .noneMatch(
                c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE)
        && text.getBytes(UTF_8).length <= MAX_LABEL_BYTES;
  }

  private static byte[] leadingBytes(Prefix prefix) {
    ByteBuffer address = ByteBuffer.allocate(ADDRESS_BYTES);
    address.putLong(prefix.v6() ? prefix.high() : prefix.low() << 32).putLong(prefix.low());
    return Arrays.copyOf(address.array(), (prefix.length() + 7) / 8);
  }

  private static int sharedBytes(byte[] one, byte[] other) {
    int first = Arrays.mismatch(one, other);
    return first < 0 ? one.length : first;
  }

  private static byte[] frontCoded(List<String> labels) {
    ByteArrayOutputStream section = new ByteArrayOutputStream();
    byte[] last = {};
    for (String label : labels) {
      byte[] text = label.getBytes(UTF_8);
      int shared = sharedBytes(last, text);
      section.write(shared);
      section.write(text.length - shared);
      section.write(text, shared, text.length - shared);
      last = text;
    }
    return section.toByteArray();
  }

  private static byte[] deflate(byte[] section) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (DeflaterOutputStream stream = new DeflaterOutputStream(packed)) {
      stream.write(section);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  /** How many prefixes it has. */
  public int size() {
    return v4Prefixes + v6Prefixes;
  }

  public int labelCount() {
    return labelCount;
  }

  /** The form for the log and the wire. */
  public ByteBuffer encoded() {
    return ByteBuffer.wrap(encoded).asReadOnlyBuffer();
  }

  /** In the order of their addresses. */
  public Map<Prefix, String> entries() {
    List<String> texts = labels();
    Map<Prefix, String> entries = new LinkedHashMap<>();
    forEachPrefix((prefix, number) -> entries.put(prefix, texts.get(number - 1)));
    return entries;
  }

  /** Label {@code n} is at {@code n - 1}. Shared for as long as any caller holds them. */
  public synchronized List<String> labels() {
    List<String> held = labels.get();
    if (held == null) {
      List<String> texts = new ArrayList<>(labelCount);
      forEachLabel(allNumbers(), (label, number) -> texts.add(label));
      held = List.copyOf(texts);
      labels = new WeakReference<>(held);
    }
    return held;
  }

  /** The numbers of those of these labels that the list has. */
  public Map<String, Integer> numbersOf(Set<String> wanted) {
    Map<String, Integer> numbers = new HashMap<>();
    forEachLabel(
        mayLookLike(wanted),
        (label, number) -> {
          if (wanted.contains(label)) {
            numbers.put(label, number);
          }
        });
    return numbers;
  }

  /**
   * The labels that each of these means in a filter: itself, unless the list lacks it and has
   * others with the same {@link VisibleText}.
   */
  public Map<String, List<String>> spellingsOf(Set<String> written) {
    Set<String> exact = numbersOf(written).keySet();
    Map<String, List<String>> alike = new HashMap<>();
    written.stream()
        .filter(label -> !exact.contains(label))
        .forEach(label -> alike.put(VisibleText.of(label), new ArrayList<>()));
    forEachLabel(
        mayLookLike(written.stream().filter(label -> !exact.contains(label)).toList()),
        (label, _) -> {
          List<String> found = alike.get(VisibleText.of(label));
          if (found != null) {
            found.add(label);
          }
        });
    Map<String, List<String>> spellings = new HashMap<>();
    for (String label : written) {
      List<String> found = alike.getOrDefault(VisibleText.of(label), List.of());
      spellings.put(label, exact.contains(label) || found.isEmpty() ? List.of(label) : found);
    }
    return spellings;
  }

  /** The numbers of all labels that look like one of these, and by chance of a few others. */
  private BitSet mayLookLike(Collection<String> texts) {
    BitSet numbers = new BitSet();
    if (texts.isEmpty()) {
      return numbers;
    }
    int[] wanted = texts.stream().mapToInt(PrefixList::visibleHash).sorted().toArray();
    int[] hashes = visibleHashes();
    for (int number = 1; number <= labelCount; number++) {
      if (Arrays.binarySearch(wanted, hashes[number]) >= 0) {
        numbers.set(number);
      }
    }
    return numbers;
  }

  private int[] visibleHashes() {
    int[] known = visibleHashes;
    if (known != null) {
      return known;
    }
    int[] hashes = new int[1 + labelCount];
    forEachLabel(allNumbers(), (label, number) -> hashes[number] = visibleHash(label));
    visibleHashes = hashes;
    return hashes;
  }

  private static int visibleHash(String label) {
    return VisibleText.of(label).hashCode();
  }

  private BitSet allNumbers() {
    BitSet numbers = new BitSet();
    numbers.set(1, 1 + labelCount);
    return numbers;
  }

  /** All the {@link #spellingsOf} one condition's labels. */
  public Set<String> labelsMeantBy(List<String> written) {
    Set<String> meant = new HashSet<>();
    spellingsOf(Set.copyOf(written)).values().forEach(meant::addAll);
    return meant;
  }

  /** How many addresses of one family have a label, or more if prefixes nest. */
  public synchronized double addresses(boolean v6) {
    if (addresses == null) {
      double[] byFamily = new double[2];
      forEachPrefix(
          (prefix, number) ->
              byFamily[prefix.v6() ? 1 : 0] +=
                  Math.scalb(1.0, (prefix.v6() ? 128 : 32) - prefix.length()));
      addresses = byFamily;
    }
    return addresses[v6 ? 1 : 0];
  }

  /** In order. */
  public Set<String> columnNames() {
    return Collections.unmodifiableSet(leastValues().keySet());
  }

  /** The least value in each unit that a column has; none if there is no such column. */
  public List<ColumnValue> leastValues(String column) {
    return leastValues().getOrDefault(column, List.of());
  }

  private synchronized NavigableMap<String, List<ColumnValue>> leastValues() {
    if (leastValues == null) {
      NavigableMap<String, List<ColumnValue>> least = new TreeMap<>();
      for (int section = Section.values().length;
          sectionsFrom(section).hasRemaining();
          section += 2) {
        require(least.size() < MAX_COLUMNS);
        String name = new String(read(section, MAX_LABEL_BYTES), UTF_8);
        require(least.ceilingKey(name) == null);
        least.put(name, columnAt(least.size()).least());
      }
      leastValues = least;
    }
    return leastValues;
  }

  /** Decoded at each call. */
  public Optional<ColumnValues> column(String name) {
    return leastValues().containsKey(name)
        ? Optional.of(columnAt(leastValues().headMap(name).size()))
        : Optional.empty();
  }

  private ColumnValues columnAt(int place) {
    byte[] values =
        read(Section.values().length + 2 * place + 1, ColumnValues.bytesFor(labelCount));
    require(values.length == ColumnValues.bytesFor(labelCount));
    return new ColumnValues(values);
  }

  /** Built at the first call, and shared for as long as any caller holds it. */
  public synchronized LabelTable table() {
    LabelTable built = table.get();
    if (built == null) {
      LabelTable.Builder builder = new LabelTable.Builder(v4Prefixes, v6Prefixes);
      forEachPrefix(builder::add);
      built = builder.build();
      table = new WeakReference<>(built);
    }
    return built;
  }

  /** Built at the first call, and kept while memory is not short. */
  public synchronized LabelLookup lookup() {
    LabelLookup built = lookup.get();
    if (built == null) {
      built = new LabelLookup(this);
      lookup = new SoftReference<>(built);
    }
    return built;
  }

  /** Worked out at the first call, and kept while memory is not short. */
  public ListChange changeFrom(PrefixList earlier) {
    synchronized (changes) {
      SoftReference<ListChange> kept = changes.get(earlier);
      ListChange change = kept == null ? null : kept.get();
      if (change == null) {
        change = new ListChange(earlier, this);
        changes.put(earlier, new SoftReference<>(change));
      }
      return change;
    }
  }

  private void forEachPrefix(ObjIntConsumer<Prefix> action) {
    try (DataInputStream shapes = open(Section.SHAPES);
        DataInputStream addresses = open(Section.ADDRESSES);
        DataInputStream numberSection = open(Section.NUMBERS)) {
      byte[] numbers = new byte[NUMBER_BYTES * size()];
      numberSection.readFully(numbers);
      ByteBuffer address = ByteBuffer.allocate(ADDRESS_BYTES);
      Prefix last = null;
      for (int i = 0; i < size(); i++) {
        boolean v6 = i >= v4Prefixes;
        int length = shapes.readUnsignedByte();
        int shared = shapes.readUnsignedByte();
        int bytes = (length + 7) / 8;
        int number = 0;
        for (int place = 0; place < NUMBER_BYTES; place++) {
          number |= (numbers[place * size() + i] & 0xff) << (Byte.SIZE * place);
        }
        require(
            length <= (v6 ? 128 : 32) && shared <= bytes && number >= 1 && number <= labelCount);
        addresses.readFully(address.array(), shared, bytes - shared);
        long high = address.getLong(0);
        Prefix prefix =
            new Prefix(v6, high, v6 ? address.getLong(Long.BYTES) : high >>> 32, length);
        require(last == null || Prefix.WIDEST_FIRST_BY_ADDRESS.compare(last, prefix) < 0);
        action.accept(prefix, number);
        last = prefix;
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("a prefix list is damaged", e);
    }
  }

  private void forEachLabel(BitSet numbers, ObjIntConsumer<String> action) {
    if (numbers.isEmpty()) {
      return;
    }
    try (DataInputStream section = open(Section.LABELS)) {
      byte[] text = new byte[MAX_LABEL_BYTES];
      for (int number = 1; number < numbers.length(); number++) {
        int shared = section.readUnsignedByte();
        int rest = section.readUnsignedByte();
        require(shared + rest <= text.length);
        section.readFully(text, shared, rest);
        if (numbers.get(number)) {
          action.accept(new String(text, 0, shared + rest, UTF_8), number);
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("a prefix list is damaged", e);
    }
  }

  private byte[] read(int section, int mostBytes) {
    try (DataInputStream stream = open(section)) {
      return stream.readNBytes(mostBytes);
    } catch (IOException e) {
      throw new IllegalArgumentException("a prefix list is damaged", e);
    }
  }

  private DataInputStream open(Section section) {
    return open(section.ordinal());
  }

  private DataInputStream open(int section) {
    ByteBuffer rest = sectionsFrom(section);
    int length = takeLength(rest);
    return new DataInputStream(
        new BufferedInputStream(
            new InflaterInputStream(new ByteArrayInputStream(encoded, rest.position(), length))));
  }

  private ByteBuffer sectionsFrom(int section) {
    ByteBuffer rest = ByteBuffer.wrap(encoded).position(HEAD_BYTES);
    for (int skipped = 0; skipped < section; skipped++) {
      int length = takeLength(rest);
      rest.position(rest.position() + length);
    }
    return rest;
  }

  private static int takeLength(ByteBuffer rest) {
    int length = rest.remaining() < Integer.BYTES ? -1 : rest.getInt();
    require(length >= 0 && length <= rest.remaining());
    return length;
  }

  static void require(boolean sound) {
    if (!sound) {
      throw new IllegalArgumentException("a prefix list is damaged");
    }
  }

  /** 64 bits that depend only on the text of the label with this number, from 1. */
  public long labelDigest(int number) {
    long[] digests = labelDigests;
    if (digests == null) {
      digests =
          labels().stream()
              .mapToLong(label -> Hashing.digest(label.getBytes(StandardCharsets.UTF_8)))
              .toArray();
      labelDigests = digests;
    }
    return number == 0 ? 0 : digests[number - 1];
  }
}
