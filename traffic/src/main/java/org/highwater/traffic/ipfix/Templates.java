package org.highwater.traffic.ipfix;

import static org.highwater.traffic.decode.Bytes.i32;
import static org.highwater.traffic.decode.Bytes.u16;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.highwater.core.flow.Hashing;
import org.highwater.traffic.decode.MalformedInputException;
import org.jspecify.annotations.Nullable;

/** The templates in force, by observation domain, within a fixed amount of memory. */
public final class Templates {
  public static final int FIRST_DATA_SET = 256;

  private static final int ENTERPRISE = 0x8000;
  private static final int REVERSE_ENTERPRISE = 29_305;
  private static final int SYSTEM_SCOPE = 1;
  private static final int INTERFACE_SCOPE = 2;
  private static final int LINE_CARD_SCOPE = 3;
  private static final int TEMPLATE_SCOPE = 5;

  private final int maxWeight;
  private final boolean ofTrace;
  private final Map<Long, Template> byDomainAndId = new HashMap<>();

  /** A listener still reads these, since datagrams may be out of order. */
  private final BitSet withdrawn = new BitSet();

  /** Saves the lookup in the map, which a trace with short sets would make every few records. */
  private final Template[] recent = new Template[16];

  /** The numbers that were last defined before the latest gap. */
  private final BitSet beforeGap = new BitSet();

  private int domain;
  private int weight;

  public Templates(int maxBytes) {
    this(maxBytes, false);
  }

  private Templates(int maxBytes, boolean ofTrace) {
    this.maxWeight = maxBytes;
    this.ofTrace = ofTrace;
  }

  /** For a file or a pipe, in which any other element may have a variable length. */
  public static Templates ofTrace() {
    return new Templates(IpfixDecoder.MAX_TEMPLATE_BYTES, true);
  }

  /** Chooses the observation domain that later calls are about. */
  public void enter(int domain) {
    if (domain != this.domain) {
      this.domain = domain;
      Arrays.fill(recent, null);
    }
  }

  /** Null if it is not known. */
  public @Nullable Template get(int id) {
    Template template = recent[id & (recent.length - 1)];
    if (template == null || template.id != id) {
      template = byDomainAndId.get(key(id));
      recent[id & (recent.length - 1)] = template;
    }
    return template;
  }

  /** Whether any in force, of whichever domain, passes the test. */
  public boolean any(Predicate<Template> test) {
    return byDomainAndId.values().stream().anyMatch(test);
  }

  /** For a listener, which has one domain's templates here: messages may have been lost. */
  public void noteGap() {
    byDomainAndId.values().forEach(each -> beforeGap.set(each.id));
  }

  /** Keeps only those that have been defined since the latest gap. */
  public void forgetBeforeGap() {
    beforeGap.stream().forEach(this::remove);
    beforeGap.clear();
  }

  public void clear() {
    byDomainAndId.clear();
    Arrays.fill(recent, null);
    weight = 0;
  }

  /**
   * Applies the definitions in the body of an IPFIX template set, and in a trace its withdrawals.
   * Over UDP those must be ignored (RFC 7011, section 8.4). Returns how many it defined.
   */
  public int readIpfix(boolean options, byte[] bytes, int start, int end) {
    int defined = 0;
    int at = start;
    while (at + 4 <= end) {
      int id = u16(bytes, at);
      int fields = u16(bytes, at + 2);
      if (fields > 0) {
        int scopes = options && at + 6 <= end ? u16(bytes, at + 4) : 0;
        at = define(id, options, bytes, at + (options ? 6 : 4), end, fields, scopes, true);
        defined++;
      } else {
        withdrawn.set(id);
        if (ofTrace) {
          withdraw(id, options);
        }
        at += 4;
      }
    }
    return defined;
  }

  /** The same for NetFlow v9, which has no withdrawal, enterprises or variable lengths. */
  public void readNetflow(boolean options, byte[] bytes, int start, int end) {
    int header = options ? 6 : 4;
    int at = start;
    while (at + header <= end && u16(bytes, at) != 0) {
      int scopes = options ? u16(bytes, at + 2) / 4 : 0;
      int fields = options ? scopes + u16(bytes, at + 4) / 4 : u16(bytes, at + 2);
      at = define(u16(bytes, at), options, bytes, at + header, end, fields, scopes, false);
    }
  }

  /**
   * @param scopes the leading fields that say what options are about. In NetFlow their numbers are
   *     not those of elements
   */
  private int define(
      int id,
      boolean options,
      byte[] bytes,
      int start,
      int end,
      int fields,
      int scopes,
      boolean enterprises) {
    if (id < FIRST_DATA_SET) {
      throw new MalformedInputException(start, "a template has the reserved id " + id);
    }
    // Whatever happens next, the old layout no longer describes this id's records.
    remove(id);
    withdrawn.clear(id);
    beforeGap.clear(id);
    if (start + 4 * fields > end) {
      throw new MalformedInputException(start, "template " + id + " is longer than its set");
    }
    Element[] elements = new Element[fields];
    OtherCounters.@Nullable Field[] counters = new OtherCounters.Field[fields];
    int[] lengths = new int[fields];
    int at = start;
    int kept = 0;
    int keptScopes = 0;
    long scopeKind = 0;
    for (int i = 0; i < fields; i++) {
      int size = at + 4 <= end && enterprises && u16(bytes, at) >= ENTERPRISE ? 8 : 4;
      if (at + size > end) {
        throw new MalformedInputException(start, "template " + id + " is longer than its set");
      }
      int number = u16(bytes, at);
      // Fields of no length hold nothing, and would make a record cost more to read than to send.
      if (u16(bytes, at + 2) > 0) {
        if (size == 8 && i32(bytes, at + 4) == REVERSE_ENTERPRISE) {
          elements[kept] = Element.reversed(number - ENTERPRISE);
          counters[kept] = ofTrace ? null : OtherCounters.fieldOf(number - ENTERPRISE, true);
        } else if (i < scopes && !enterprises) {
          elements[kept] = scope(number);
        } else {
          elements[kept] = Element.numbered(number);
          counters[kept] = ofTrace ? null : OtherCounters.fieldOf(number, false);
        }
        lengths[kept] = u16(bytes, at + 2);
        if (ofTrace
            && lengths[kept] == Template.VARIABLE
            && elements[kept] != null
            && !elements[kept].isOfTraces()) {
          elements[kept] = null;
        }
        kept++;
        if (i < scopes) {
          keptScopes++;
          scopeKind = Hashing.chain(scopeKind, number);
        }
      }
      at += size;
    }
    elements = Arrays.copyOf(elements, kept);
    lengths = Arrays.copyOf(lengths, kept);
    add(
        new Template(
            id, options, elements, Arrays.copyOf(counters, kept), lengths, keptScopes, scopeKind),
        start);
    return at;
  }

  private static @Nullable Element scope(int netflowScope) {
    return switch (netflowScope) {
      case SYSTEM_SCOPE -> Element.EXPORTER;
      case INTERFACE_SCOPE -> Element.INGRESS_INTERFACE;
      case LINE_CARD_SCOPE -> Element.LINE_CARD;
      case TEMPLATE_SCOPE -> Element.TEMPLATE_ID;
      // Some exporters name a scope by its element, as IPFIX does.
      default -> netflowScope > TEMPLATE_SCOPE ? Element.numbered(netflowScope) : null;
    };
  }

  private void add(Template template, int offset) {
    if (template.shortestRecord() == 0) {
      throw new MalformedInputException(
          offset, "template " + template.id + " describes empty records");
    }
    if (weight + template.weight() > maxWeight) {
      // An exporter repeats the templates that it still uses, so forgetting all makes room.
      clear();
      throw new MalformedInputException(
          offset, "the templates in force need over " + maxWeight + " bytes");
    }
    byDomainAndId.put(key(template.id), template);
    weight += template.weight();
  }

  private void withdraw(int id, boolean options) {
    if (id >= FIRST_DATA_SET) {
      remove(id);
    } else if (id == (options ? 3 : 2)) {
      byDomainAndId
          .entrySet()
          .removeIf(
              entry ->
                  (int) (entry.getKey() >>> 16) == domain
                      && entry.getValue().isOptions() == options);
      weight = byDomainAndId.values().stream().mapToInt(Template::weight).sum();
      Arrays.fill(recent, null);
    }
  }

  private void remove(int id) {
    Template old = byDomainAndId.remove(key(id));
    weight -= old == null ? 0 : old.weight();
    recent[id & (recent.length - 1)] = null;
  }

  private long key(int id) {
    return Integer.toUnsignedLong(domain) << 16 | id;
  }

  /** The numbers of those that pass the test, and have not been withdrawn. */
  public IntStream idsOf(Predicate<Template> test) {
    return byDomainAndId.values().stream()
        .filter(test)
        .mapToInt(each -> each.id)
        .filter(id -> !withdrawn.get(id));
  }
}
