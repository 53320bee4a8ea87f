package org.highwater.traffic.export;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.highwater.traffic.ipfix.DataRecord;
import org.highwater.traffic.ipfix.Element;
import org.highwater.traffic.ipfix.Template;

/**
 * What an options record's sampling rate is about (RFC 7011, section 3.4.2.1), and so which records
 * it covers. The first row that applies decides. {@link SamplingRates} may trust another stream's
 * statement less than this.
 *
 * <table>
 *   <caption>The rules</caption>
 *   <tr><th>the statement<th>it covers the record
 *   <tr><td>names another domain than the record's<td>never
 *   <tr><td>names a sampler, port, template, process or the like, and the record another<td>never
 * <tr><td>is of another domain, and about that domain, a card or a template of it<td>never
 *   <tr><td>has a scope that is not understood<td>perhaps
 *   <tr><td>names the record's sampler<td>surely
 *   <tr><td>names something on which the record is silent<td>perhaps
 *   <tr><td>is of another domain, and about neither a port nor the whole device<td>perhaps
 *   <tr><td>is any other<td>surely
 * </table>
 *
 * @param names the values of {@link #NAMING} elements
 * @param domain the one that it is expressly about, or 0
 * @param unreadHash tells apart scopes that are not understood, and is 0 for any other
 */
record RateScope(Map<Element, Long> names, long domain, boolean isOfDevice, long unreadHash) {
  /** Stands for a sampler, whichever of the two elements names it. */
  static final Element SAMPLER = Element.SELECTOR_ID;

  /** The elements by which a statement can pick some of a domain's records. */
  static final List<Element> NAMING =
      List.of(
          SAMPLER,
          Element.SAMPLER_ID,
          Element.SELECTION_SEQUENCE,
          Element.TEMPLATE_ID,
          Element.METERING_PROCESS,
          Element.OBSERVATION_POINT,
          Element.LINE_CARD,
          Element.LINE_PORT,
          Element.INGRESS_INTERFACE,
          Element.INGRESS_PORT,
          Element.EGRESS_INTERFACE,
          Element.INGRESS_VRF,
          Element.VLAN,
          Element.IP_VERSION,
          Element.PROTO,
          Element.DIRECTION);

  private static final List<Element> PORTS =
      List.of(Element.INGRESS_INTERFACE, Element.INGRESS_PORT);

  private static final List<Element> HARDWARE =
      List.of(Element.INGRESS_INTERFACE, Element.INGRESS_PORT, Element.LINE_CARD);

  /** Among a record's names, says that it has a place for its own rate, and none in it. */
  static final Element EMPTY_RATE = Element.SAMPLING_INTERVAL;

  /** Scopes that take in all the records of a stream. */
  private static final Set<Element> WHOLE =
      Set.of(Element.DOMAIN, Element.EXPORTING_PROCESS, Element.EXPORTER, Element.EXPORTER_V6);

  /** Of all the records of the stream that states it. */
  static final RateScope STREAM = new RateScope(Map.of(), 0, false, 0);

  /** Of all the statements for which there is no room. */
  static final RateScope OVERFLOW = new RateScope(Map.of(), 0, false, 1);

  enum Cover {
    NEVER,
    /** It gives the record no rate, but can contradict the one that others give. */
    ONLY_AGAINST,
    /** Only if the router has no monitor but those whose rates it has stated. */
    PERHAPS,
    SURELY
  }

  static RateScope of(DataRecord options) {
    Template template = options.template();
    List<Element> scope = template.scopeElements();
    boolean isUnderstood =
        !template.hasUnreadScope()
            && scope.stream().allMatch(each -> WHOLE.contains(each) || NAMING.contains(each));
    return new RateScope(
        namesIn(options, NAMING),
        options.value(Element.DOMAIN),
        scope.contains(Element.EXPORTER) || scope.contains(Element.EXPORTER_V6),
        isUnderstood ? 0 : options.scope() | 2);
  }

  /**
   * What a record of traffic without a rate says of these elements. Its template's number is one of
   * its names.
   */
  static Map<Element, Long> namesOfTraffic(DataRecord data, List<Element> elements) {
    Map<Element, Long> names = namesIn(data, elements);
    names.put(Element.TEMPLATE_ID, (long) data.template().id);
    if (StatedRate.hasPlaceIn(data.template())) {
      names.put(EMPTY_RATE, 0L);
    }
    if (data.template().isOfOneFamily()) {
      names.putIfAbsent(Element.IP_VERSION, data.template().hasV6() ? 6L : 4L);
    }
    return names;
  }

  private static Map<Element, Long> namesIn(DataRecord data, List<Element> elements) {
    Map<Element, Long> names = new EnumMap<>(Element.class);
    for (Element each : elements) {
      if (data.has(each)) {
        names.putIfAbsent(each == Element.SAMPLER_ID ? SAMPLER : each, data.value(each));
      }
    }
    return names;
  }

  static boolean namesSampler(Template template) {
    return template.has(SAMPLER) || template.has(Element.SAMPLER_ID);
  }

  boolean namesSampler() {
    return names.containsKey(SAMPLER);
  }

  /**
   * @param statedIn the domain in the header of the statement's message
   */
  Cover covers(Map<Element, Long> record, long recordDomain, long statedIn) {
    boolean isForAnother = isForAnotherThan(statedIn);
    if ((isForAnother && domain != recordDomain) || excludes(record)) {
      return Cover.NEVER;
    }
    boolean isMatched = record.entrySet().containsAll(names.entrySet());
    boolean reaches = isForAnother || statedIn == recordDomain || isDeviceWide(statedIn, isMatched);
    if (!reaches && isOfOnePart()) {
      return Cover.NEVER;
    }
    if (unreadHash != 0) {
      return Cover.PERHAPS;
    }
    boolean isItsSampler = namesSampler() && record.containsKey(SAMPLER);
    return isItsSampler || (isMatched && reaches) ? Cover.SURELY : Cover.PERHAPS;
  }

  boolean isForAnotherThan(long statedIn) {
    return domain != 0 && domain != statedIn;
  }

  /** Whether it takes in all the records of a domain or of the device. */
  boolean isWhole() {
    return names.isEmpty() && unreadHash == 0;
  }

  boolean namesPort() {
    return PORTS.stream().anyMatch(names::containsKey);
  }

  /** Whether it names a port or a card, and the record names the same. */
  boolean namesHardwareOf(Map<Element, Long> record) {
    return HARDWARE.stream()
        .anyMatch(
            each ->
                names.getOrDefault(each, 0L) != 0
                    && Objects.equals(names.get(each), record.get(each)));
  }

  boolean namesHardware() {
    return HARDWARE.stream().anyMatch(names::containsKey);
  }

  /** Whether it picks the same records as the other, whatever domain each is about. */
  boolean isLike(RateScope other) {
    return names.equals(other.names) && unreadHash == other.unreadHash;
  }

  /**
   * Whether its rate holds for a record that it surely covers, beside one that only may. A port is
   * the smallest part that can have its own sampler.
   */
  boolean overridesPossible(RateScope other) {
    return other.namesPort() ? isNarrowerThan(other) : !other.namesAllOf(this);
  }

  /** Whether its numbers mean the same in every domain. A template's number never does. */
  private boolean isDeviceWide(long statedIn, boolean isMatched) {
    if (names.containsKey(Element.TEMPLATE_ID)) {
      return false;
    }
    boolean namesHardware =
        names.containsKey(Element.INGRESS_INTERFACE) || names.containsKey(Element.LINE_CARD);
    return namesHardware
        ? isMatched || namesSampler()
        : domain == 0 && (isOfDevice || statedIn == 0);
  }

  /** IOS XE's domain of options gives its own number as the scope of the device's samplers. */
  private boolean isOfOnePart() {
    return names.containsKey(Element.TEMPLATE_ID)
        || (!namesSampler() && (domain != 0 || names.containsKey(Element.LINE_CARD)));
  }

  /** Whether something is named otherwise there. The interface 0 is an unknown one. */
  boolean excludes(Map<Element, Long> others) {
    for (Map.Entry<Element, Long> each : names.entrySet()) {
      long own = each.getValue();
      long other = others.getOrDefault(each.getKey(), own);
      if (other != own
          && (each.getKey() != Element.INGRESS_INTERFACE || (own != 0 && other != 0))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it names every element that the other does. */
  private boolean namesAllOf(RateScope other) {
    return names.keySet().containsAll(other.names.keySet());
  }

  /**
   * Whether its rate holds for a record that it surely covers, though the other scope's is empty.
   * One that is not understood may be any part of a stream, down to a port.
   */
  boolean overridesEmpty(RateScope empty) {
    if (empty.unreadHash != 0) {
      return isNarrowerThan(empty)
          && (namesSampler() || names.containsKey(Element.INGRESS_INTERFACE));
    }
    boolean isWholeDevice = empty.isOfDevice && empty.domain == 0 && empty.names.isEmpty();
    return isNarrowerThan(empty) || (isWholeDevice && domain != 0);
  }

  /** Of two that both cover a record, whether this one overrides the other. */
  boolean isNarrowerThan(RateScope other) {
    return namesSampler() != other.namesSampler()
        ? namesSampler()
        : namesAllOf(other) && !other.namesAllOf(this);
  }
}
