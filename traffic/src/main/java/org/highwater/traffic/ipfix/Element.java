package org.highwater.traffic.ipfix;

import org.highwater.core.query.Field;
import org.jspecify.annotations.Nullable;

/** The information elements that are read, by IANA number. NetFlow v9 uses the same numbers. */
public enum Element {
  BYTES(1),
  PACKETS(2),
  PROTO(4),
  TCP_FLAGS(6),
  SRC_PORT(7),
  SRC_V4(8, 4),
  INGRESS_INTERFACE(10),
  DST_PORT(11),
  DST_V4(12, 4),
  EGRESS_INTERFACE(14),
  SRC_AS(16),
  DST_AS(17),
  END_UPTIME(21),
  START_UPTIME(22),
  OUT_BYTES(23),
  OUT_PACKETS(24),
  SRC_V6(27, 16),
  DST_V6(28, 16),
  SAMPLING_INTERVAL(34),
  SAMPLING_ALGORITHM(35),
  ACTIVE_TIMEOUT(36),
  IDLE_TIMEOUT(37),
  SAMPLER_ID(48),
  SAMPLER_MODE(49),
  SAMPLER_INTERVAL(50),
  VLAN(58),
  IP_VERSION(60),
  DIRECTION(61),
  TOTAL_BYTES(85),
  TOTAL_PACKETS(86),
  EXPORTER(130),
  EXPORTER_V6(131, 16),
  END_REASON(136),
  OBSERVATION_POINT(138),
  LINE_CARD(141),
  LINE_PORT(142),
  METERING_PROCESS(143),
  EXPORTING_PROCESS(144),
  TEMPLATE_ID(145),
  DOMAIN(149),
  START_SECONDS(150),
  END_SECONDS(151),
  START_MS(152),
  END_MS(153),
  START_MICROS(154, 8),
  END_MICROS(155, 8),
  START_NANOS(156, 8),
  END_NANOS(157, 8),
  START_DELTA_MICROS(158),
  END_DELTA_MICROS(159),
  BOOT_MS(160),
  DURATION_MS(161),
  DURATION_MICROS(162),
  IGNORED_PACKETS(164),
  IGNORED_BYTES(165),
  UNSENT_FLOWS(166),
  UNSENT_PACKETS(167),
  UNSENT_BYTES(168),
  NAT_EVENT(230),
  INGRESS_VRF(234),
  INGRESS_PORT(252),
  ETHER_TYPE(256),
  SELECTION_SEQUENCE(301),
  SELECTOR_ID(302),
  SELECTOR_ALGORITHM(304),
  PACKET_INTERVAL(305),
  PACKET_SPACE(306),
  TIME_SPACE(308),
  SAMPLE_SIZE(309),
  SAMPLE_POPULATION(310),
  SAMPLING_PROBABILITY(311),
  FRAME_SIZE(312),
  IP_SECTION(313, Element.ANY_LENGTH),
  FRAME_SECTION(315, Element.ANY_LENGTH),
  OBSERVED_SECONDS(322),
  OBSERVED_MS(323),
  OBSERVED_MICROS(324, 8),
  OBSERVED_NANOS(325, 8),
  FLOW_SELECTOR_ALGORITHM(390),
  FLOW_SPACING(397),
  FLOW_TIME_SPACING(399),
  IGNORED_RECORDS(407),
  FRAME_TYPE(408),
  SECTION_OFFSET(409),
  SECTION_BYTES(410),
  IGNORED_FRAME_BYTES(426),
  UNSENT_FRAME_BYTES(427),
  IGNORED_FRAMES(433),
  REVERSE_BYTES(Element.REVERSE + 1),
  REVERSE_PACKETS(Element.REVERSE + 2),
  REVERSE_TCP_FLAGS(Element.REVERSE + 6),
  REVERSE_END_UPTIME(Element.REVERSE + 21),
  REVERSE_START_UPTIME(Element.REVERSE + 22),
  REVERSE_TOTAL_BYTES(Element.REVERSE + 85),
  REVERSE_TOTAL_PACKETS(Element.REVERSE + 86),
  REVERSE_START_SECONDS(Element.REVERSE + 150),
  REVERSE_END_SECONDS(Element.REVERSE + 151),
  REVERSE_START_MS(Element.REVERSE + 152),
  REVERSE_END_MS(Element.REVERSE + 153),
  REVERSE_START_MICROS(Element.REVERSE + 154, 8),
  REVERSE_END_MICROS(Element.REVERSE + 155, 8),
  REVERSE_START_NANOS(Element.REVERSE + 156, 8),
  REVERSE_END_NANOS(Element.REVERSE + 157, 8),
  REVERSE_START_DELTA_MICROS(Element.REVERSE + 158),
  REVERSE_END_DELTA_MICROS(Element.REVERSE + 159),
  REVERSE_DURATION_MS(Element.REVERSE + 161),
  REVERSE_DURATION_MICROS(Element.REVERSE + 162);

  /** Added to the number of an element for the other direction of a biflow (RFC 5103). */
  static final int REVERSE = 512;

  private static final int ANY_LENGTH = -1;

  static final int COUNT = values().length;

  private static final Element[] BY_NUMBER = new Element[REVERSE_DURATION_MICROS.number + 1];

  static {
    for (Element element : values()) {
      BY_NUMBER[element.number] = element;
    }
  }

  final int number;

  /** 0 for an integer, which may be sent in 1 to 8 bytes. */
  private final int onlyLength;

  Element(int number) {
    this(number, 0);
  }

  Element(int number, int onlyLength) {
    this.number = number;
    this.onlyLength = onlyLength;
  }

  /** The one that holds a routing field, of a flow or of the other direction of a biflow. */
  static Element of(Field routing, boolean reverse) {
    return switch (routing) {
      case SRC_AS -> reverse ? DST_AS : SRC_AS;
      case DST_AS -> reverse ? SRC_AS : DST_AS;
      case OUT_IF -> reverse ? INGRESS_INTERFACE : EGRESS_INTERFACE;
      default -> throw new IllegalArgumentException(routing + " is no routing field");
    };
  }

  /** Null for one that is not read. */
  static @Nullable Element numbered(int number) {
    return number < REVERSE ? BY_NUMBER[number] : null;
  }

  /** The same for the reverse of the element with this number. */
  static @Nullable Element reversed(int number) {
    return REVERSE + number < BY_NUMBER.length ? BY_NUMBER[REVERSE + number] : null;
  }

  boolean fits(int length) {
    return isSection() || (onlyLength == 0 ? length >= 1 && length <= 8 : length == onlyLength);
  }

  /** Whether a field of variable length is read as this element, and not skipped. */
  boolean mayVary() {
    return switch (this) {
      case EGRESS_INTERFACE,
          OUT_BYTES,
          OUT_PACKETS,
          SRC_AS,
          DST_AS,
          INGRESS_PORT,
          ETHER_TYPE,
          END_REASON,
          METERING_PROCESS,
          TEMPLATE_ID,
          EXPORTER,
          LINE_CARD,
          DOMAIN,
          VLAN,
          TOTAL_BYTES,
          TOTAL_PACKETS,
          EXPORTER_V6,
          OBSERVATION_POINT,
          LINE_PORT,
          EXPORTING_PROCESS,
          INGRESS_VRF,
          SELECTION_SEQUENCE,
          REVERSE_BYTES,
          REVERSE_PACKETS,
          REVERSE_TCP_FLAGS,
          REVERSE_TOTAL_BYTES,
          REVERSE_TOTAL_PACKETS ->
          false;
      default -> true;
    };
  }

  /** Whether it matters in a file or a pipe. The others matter only to a listener. */
  boolean isOfTraces() {
    return switch (this) {
      case END_MS, SRC_V4, DST_V4, SRC_V6, DST_V6, SRC_PORT, DST_PORT, PROTO, TCP_FLAGS -> true;
      case PACKETS, BYTES, INGRESS_INTERFACE -> true;
      default -> isSection();
    };
  }

  /** Whether it is one of the counts that a flow, its replies or its bound are made of. */
  boolean isDelta() {
    return switch (this) {
      case BYTES, PACKETS, REVERSE_BYTES, REVERSE_PACKETS, OUT_BYTES, OUT_PACKETS -> true;
      default -> false;
    };
  }

  /** Whether it holds the first bytes of a packet. */
  boolean isSection() {
    return onlyLength == ANY_LENGTH;
  }
}
