package org.highwater.aggregation.answer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.highwater.core.bound.ListingCutoff;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Prefix;
import org.highwater.wire.codec.ByteSink;
import org.highwater.wire.codec.ByteSource;
import org.highwater.wire.tls.WireVersion;
import org.jspecify.annotations.Nullable;

/**
 * The observations of a range of prefixes. It holds amounts at prefixes of any length, and a
 * prefix's observation is the sum of all amounts inside it. They form a path-compressed binary trie
 * (Morrison, 1968) for each prefix of the shortest length, so work and memory go by the number of
 * amounts, whatever the number of lengths. docs/accuracy.md has the proofs. For one thread.
 */
public final class PrefixSums implements Totals {
  /**
   * @param sampled by the number of a stratum of sampled input, the part of the value from it
   * @param largestPart the most that it has taken from one prefix of the longest length. A pane
   *     leaves this 0, since its floor bounds that
   */
  public record Amount(Prefix prefix, long value, Map<Integer, Long> sampled, long largestPart) {
    public Amount(Prefix prefix, long value, Map<Integer, Long> sampled) {
      this(prefix, value, sampled, 0);
    }
  }

  /** Is added to the head of an amount that states its largest part, as from wire version 10. */
  private static final int HAS_PART = 512;

  /**
   * The narrowest prefix that holds the sorted amounts {@code [from, to)}.
   *
   * @param halves what lies in each half of it, if anything. Its own amounts come before theirs
   */
  private record Node(Prefix prefix, long total, int from, int to, List<Node> halves) {
    long largestHalf() {
      long largest = 0;
      for (Node half : halves) {
        largest = Math.max(largest, half.total);
      }
      return largest;
    }

    boolean isNarrowestFrom(long cutoff) {
      return total >= cutoff && largestHalf() < cutoff;
    }
  }

  private final KeyPart range;
  private final List<Amount> amounts = new ArrayList<>();

  /** Observations below this may have been left out by a reducer. */
  private long exactFrom = 1;

  /** Null until they are needed. */
  private @Nullable List<Node> roots;

  public PrefixSums(KeyPart range) {
    this.range = range;
  }

  /** Its prefix is no shorter than the shortest of the range, and a longest one comes once. */
  public void add(Amount amount) {
    amounts.add(amount);
    roots = null;
  }

  private List<Node> roots() {
    if (roots == null) {
      amounts.sort(Comparator.comparing(Amount::prefix, Prefix.WIDEST_FIRST_BY_ADDRESS));
      List<Node> found = new ArrayList<>();
      for (int from = 0; from < amounts.size(); from = found.getLast().to) {
        Prefix first = amounts.get(from).prefix;
        found.add(node(first.withLength(range.shortest(first.v6())), from, amounts.size()));
      }
      roots = found;
    }
    return roots;
  }

  /** Of the amounts from one on that lie inside a prefix. That one does. */
  private Node node(Prefix inside, int from, int limit) {
    int to = from + 1;
    for (int high = limit; to < high; ) {
      int middle = (to + high) >>> 1;
      if (inside.covers(amounts.get(middle).prefix)) {
        to = middle + 1;
      } else {
        high = middle;
      }
    }
    Prefix prefix = amounts.get(from).prefix.coverWith(amounts.get(to - 1).prefix);
    long total = 0;
    int next = from;
    for (; next < to && amounts.get(next).prefix.equals(prefix); next++) {
      total = plus(total, amounts.get(next).value);
    }
    List<Node> halves = next == to ? List.of() : new ArrayList<>(2);
    for (; next < to; next = halves.getLast().to) {
      halves.add(node(amounts.get(next).prefix.withLength(prefix.length() + 1), next, to));
      total = plus(total, halves.getLast().total);
    }
    return new Node(prefix, total, from, to, halves);
  }

  private static long plus(long sum, long more) {
    return sum + Math.min(more, KeyTable.MAX_SUM - sum);
  }

  private static void forEachFrom(long cutoff, List<Node> nodes, Consumer<Node> action) {
    for (Node node : nodes) {
      if (node.total >= cutoff) {
        action.accept(node);
        forEachFrom(cutoff, node.halves, action);
      }
    }
  }

  private List<Node> reaching(long cutoff) {
    List<Node> found = new ArrayList<>();
    forEachFrom(cutoff, roots(), found::add);
    return found;
  }

  private List<Node> narrowestFrom(long cutoff) {
    return reaching(cutoff).stream().filter(node -> node.isNarrowestFrom(cutoff)).toList();
  }

  @Override
  public int listedFrom(long cutoff) {
    return narrowestFrom(Math.max(cutoff, exactFrom)).size();
  }

  /** The narrowest prefixes that reach the cutoff. If they are too many, the cutoff rises. */
  @Override
  public KeyTable.Top top(long cutoff, int maxKeys) {
    long raised = cutoffForNarrowest(cutoff, maxKeys);
    return top(raised, narrowestFrom(raised));
  }

  private KeyTable.Top top(long cutoff, List<Node> nodes) {
    return new KeyTable.Top(
        cutoff,
        nodes.stream()
            .sorted(Comparator.comparingLong(Node::total).reversed())
            .map(this::observed)
            .toList());
  }

  private KeyTable.Observed observed(Node node) {
    Amount all = together(node.prefix, amounts.subList(node.from, node.to));
    return new KeyTable.Observed(
        List.of(node.prefix.toString()),
        node.total,
        stratum -> all.sampled.getOrDefault(stratum, 0L),
        isLongest(node.prefix) ? -1 : all.largestPart);
  }

  private boolean isLongest(Prefix prefix) {
    return prefix.length() == range.longest(prefix.v6());
  }

  private long cutoffForNarrowest(long cutoff, int maxKeys) {
    // A higher cutoff only takes leaves off the trees, which never leaves more of them.
    return leastFrom(cutoff, higher -> narrowestFrom(higher).size() <= maxKeys);
  }

  private long leastFrom(long cutoff, LongPredicate fits) {
    long low = Math.max(cutoff, exactFrom);
    if (fits.test(low)) {
      return low;
    }
    long high = 1 + roots().stream().mapToLong(Node::total).max().orElseThrow();
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (fits.test(middle)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }

  /**
   * The observations of all prefixes that reach a cutoff, nested ones too. Of several with the same
   * amounts it has only the narrowest, and any that is among {@code wanted}.
   */
  KeyListing.Observations nested(Set<Prefix> wanted) {
    return (cutoff, maxKeys) -> {
      long raised = leastFrom(cutoff, higher -> reaching(higher).size() <= maxKeys);
      List<Node> nodes = new ArrayList<>();
      for (Node root : roots()) {
        addNested(root, range.shortest(root.prefix.v6()), raised, wanted, nodes);
      }
      return top(raised, nodes);
    };
  }

  private static void addNested(
      Node node, int fromLength, long cutoff, Set<Prefix> wanted, List<Node> into) {
    if (node.total < cutoff) {
      return;
    }
    for (int length = fromLength; length < node.prefix.length(); length++) {
      Prefix wider = node.prefix.withLength(length);
      if (wanted.contains(wider)) {
        into.add(new Node(wider, node.total, node.from, node.to, List.of(node)));
      }
    }
    into.add(node);
    node.halves.forEach(half -> addNested(half, node.prefix.length() + 1, cutoff, wanted, into));
  }

  /**
   * Fewer amounts, each above the floor, by which no prefix's observation is higher, or lower by
   * more than the floor. A light amount moves to a wider prefix, as in a q-digest (Shrivastava and
   * others, 2004).
   */
  public List<Amount> above(long floor) {
    return movedUp((_, amount) -> amount > floor);
  }

  private interface Keeps {
    boolean test(Node node, long amount);
  }

  private List<Amount> movedUp(Keeps keeps) {
    List<Amount> kept = new ArrayList<>();
    roots().forEach(root -> moveUp(root, keeps, new ArrayList<>(), kept));
    return kept;
  }

  /** Returns the sum of what the node leaves in {@code moving} for a wider prefix. */
  private long moveUp(Node node, Keeps keeps, List<Amount> moving, List<Amount> kept) {
    int first = moving.size();
    int ownEnd = node.halves.isEmpty() ? node.to : node.halves.getFirst().from;
    long sum = 0;
    for (int own = node.from; own < ownEnd; own++) {
      moving.add(amounts.get(own));
      sum = plus(sum, amounts.get(own).value);
    }
    for (Node half : node.halves) {
      sum = plus(sum, moveUp(half, keeps, moving, kept));
    }
    if (sum == 0 || !keeps.test(node, sum)) {
      return sum;
    }
    List<Amount> arrived = moving.subList(first, moving.size());
    kept.add(together(node.prefix, arrived));
    arrived.clear();
    return 0;
  }

  private Amount together(Prefix prefix, List<Amount> parts) {
    long value = 0;
    long largest = 0;
    Map<Integer, Long> sampled = new HashMap<>();
    for (Amount part : parts) {
      value = plus(value, part.value);
      largest = Math.max(largest, isLongest(part.prefix) ? part.value : part.largestPart);
      part.sampled.forEach((stratum, more) -> sampled.merge(stratum, more, PrefixSums::plus));
    }
    return new Amount(prefix, value, sampled, largest);
  }

  /**
   * Writes what gives every prefix from the cutoff up its exact observation. The cutoff rises if no
   * answer could list so many.
   */
  public void writeFrom(long cutoff, int wireVersion, ByteSink sink) {
    boolean statesParts = wireVersion != WireVersion.FIRST;
    long raised = cutoffForNarrowest(cutoff, ListingCutoff.MAX_KEYS);
    sink.varint(raised);
    for (Amount amount : movedUp((node, _) -> node.total >= raised)) {
      Prefix prefix = amount.prefix;
      sink.varint(2L * prefix.length() + (prefix.v6() ? 1 : 0) + (statesParts ? HAS_PART : 0));
      sink.fixed(prefix.high(), prefix.v6() ? 8 : 0).fixed(prefix.low(), prefix.v6() ? 8 : 4);
      sink.varint(amount.value).varint(amount.sampled.size());
      amount.sampled.forEach((stratum, part) -> sink.varint(stratum).varint(part));
      if (statesParts) {
        sink.varint(amount.largestPart);
      }
    }
  }

  /** Adds what {@link #writeFrom} wrote for other prefixes of the shortest length. */
  @Override
  public void addSums(byte[] written) {
    ByteSource source = new ByteSource(written);
    exactFrom = written.length == 0 ? exactFrom : Math.max(exactFrom, source.varint());
    while (source.remaining() > 0) {
      int head = (int) source.varint();
      boolean v6 = head % 2 == 1;
      Prefix prefix =
          new Prefix(v6, v6 ? source.fixed(8) : 0, source.fixed(v6 ? 8 : 4), head % HAS_PART / 2);
      long value = source.varint();
      Map<Integer, Long> sampled = new HashMap<>();
      for (long left = source.varint(); left > 0; left--) {
        sampled.put((int) source.varint(), source.varint());
      }
      add(new Amount(prefix, value, sampled, head >= HAS_PART ? source.varint() : value));
    }
  }
}
