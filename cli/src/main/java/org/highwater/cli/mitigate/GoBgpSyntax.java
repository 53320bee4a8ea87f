package org.highwater.cli.mitigate;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;
import org.highwater.core.query.Range;
import org.highwater.core.route.RouteAction;
import org.highwater.core.route.RouteMatch;
import org.highwater.core.route.RouteRefusedException;

/**
 * Writes routes as the {@code gobgp} command takes them, and reads its listings back to equal
 * routes. An alert's key comes from the traffic, so none of its text is passed on: only addresses
 * and numbers that were parsed from it.
 */
final class GoBgpSyntax {
  private static final Prefix IPV4_MAPPED = new Prefix(true, 0, 0xffffL << 32, 96);

  /** From the lowest bit up. */
  private static final String TCP_FLAGS = "FSRPAUEC";

  /** The first term is enough by RFC 8955. By RFC 5575 it also matches a first fragment. */
  private static final String LATER_FRAGMENTS = "=is-fragment&!first-fragment";

  private static final Pattern COMPONENT = Pattern.compile("\\[([a-z-]+): ([^]]+)]");
  private static final Pattern OPERAND = Pattern.compile("\\w+");

  private GoBgpSyntax() {}

  static String family(RouteAction action, boolean v6) {
    return (v6 ? "ipv6" : "ipv4") + (action == RouteAction.FLOWSPEC ? "-flowspec" : "");
  }

  static Route write(RouteAction action, RouteMatch match) throws RouteRefusedException {
    String family = family(action, match.destination().v6());
    if (action == RouteAction.BLACKHOLE) {
      return new Route(family, List.of(text(match.destination())));
    }
    RouteMatch.Transport transport = match.transport();
    List<String> words = new ArrayList<>();
    add(words, "destination", text(match.destination()));
    add(words, "source", match.source() == null ? "" : text(match.source()));
    add(words, "protocol", anyOf(transport.protocols()));
    add(words, "destination-port", anyOf(transport.destinationPorts()));
    add(words, "source-port", anyOf(transport.sourcePorts()));
    add(words, "tcp-flags", flags(transport.setFlags(), transport.clearFlags()));
    add(words, "fragment", transport.laterFragments() ? LATER_FRAGMENTS : "");
    return discarding(family, words);
  }

  /**
   * A Flowspec rule is read as one that discards, since a speaker has one rule for each match.
   *
   * @param network as a listing names it
   * @param nlri its JSON, which has protocols' numbers where the name has words
   */
  static Route read(String family, String network, JsonNode nlri) {
    Matcher component = COMPONENT.matcher(network);
    List<String> words = new ArrayList<>();
    for (int i = 0; component.find(); i++) {
      Iterator<JsonNode> operands = nlri.path("value").path(i).path("value").iterator();
      String value = component.group(2);
      add(
          words,
          component.group(1),
          switch (component.group(1)) {
            // An IPv6 prefix is followed by its offset.
            case "destination", "source" -> canonical(value.replaceFirst("(/\\d+)/0$", "$1"));
            case "protocol" ->
                OPERAND.matcher(value).replaceAll(name -> operands.next().path("value").asText());
            default -> value;
          });
    }
    return words.isEmpty()
        ? new Route(family, List.of(canonical(network)))
        : discarding(family, words);
  }

  private static Route discarding(String family, List<String> components) {
    List<String> words = new ArrayList<>(List.of("match", "then", "discard"));
    words.addAll(1, components);
    return new Route(family, List.copyOf(words));
  }

  private static void add(List<String> words, String component, String value) {
    if (!value.isEmpty()) {
      words.addAll(List.of(component, value));
    }
  }

  private static String canonical(String prefix) {
    return Prefixes.parse(prefix).map(Prefix::toString).orElse(prefix);
  }

  /** GoBGP takes an IPv4-mapped address without complaint, loses it, and announces the rest. */
  private static String text(Prefix prefix) throws RouteRefusedException {
    if (IPV4_MAPPED.covers(prefix)) {
      throw new RouteRefusedException(prefix + " is IPv4-mapped, which GoBGP cannot announce");
    }
    return prefix.toString();
  }

  private static String anyOf(List<Range> ranges) {
    return ranges.stream()
        .map(
            range ->
                range.low() == range.high()
                    ? "==" + range.low()
                    : ">=" + range.low() + "&<=" + range.high())
        .collect(Collectors.joining(" "));
  }

  private static String flags(int set, int clear) {
    return IntStream.range(0, TCP_FLAGS.length())
        .filter(bit -> ((set | clear) & (1 << bit)) != 0)
        .mapToObj(bit -> ((set & (1 << bit)) != 0 ? "=" : "!") + TCP_FLAGS.charAt(bit))
        .collect(Collectors.joining("&"));
  }
}
