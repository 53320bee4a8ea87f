package org.highwater.traffic.survey;

import static java.util.stream.Collectors.joining;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.highwater.traffic.collector.Collector;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.live.LossLog;
import org.highwater.traffic.survey.RouterSurvey.StreamSurvey;

/**
 * The {@code source} section of a switch's configuration for one surveyed router, in YAML, with
 * comments on what to confirm and what to change. A fact that the exports did not show is left for
 * the operator to fill in, and is never guessed.
 */
public final class SourceAdvice {
  private final List<String> lines = new ArrayList<>();
  private final List<String> changes = new ArrayList<>();

  SourceAdvice(String from, InetAddress sender, RouterSurvey router) {
    List<StreamSurvey> streams = router.streamsWithTraffic();
    lines.add("source:");
    lines.add("  from: \"" + from + "\"");
    lines.add("  exporters: [\"" + sender.getHostAddress() + "\"]");
    describeStreams(streams);
    describeInterfaces(router.interfaces);
    describeRates(router.rates);
    describeUnconfirmedRate(router);
    router.assumed.forEach(this::describeAssumption);
    List<StreamSurvey> ofFlows = streams.stream().filter(each -> each.carriesFlows).toList();
    if (!ofFlows.isEmpty()) {
      describeTimeouts(ofFlows, router);
    } else if (!streams.isEmpty()) {
      lines.add("  export_delay_ms: 0");
    }
    List<Counter> problems = new ArrayList<>(router.problems());
    if (router.isProbe || ofFlows.stream().anyMatch(each -> each.decoder.comesFromProbe())) {
      describeAssumption(StatedFact.FRAMES_ARE_PLAIN);
    }
    if (router.countsReplies) {
      changes.add(
          "elements 23 and 24 may count replies, which widens every bound; export each direction in its own record");
    } else if (router.hasOutCounts) {
      describeAssumption(StatedFact.OUT_COUNTS_ARE_FORWARDED);
    }
    long timeoutMs =
        ofFlows.stream()
            .mapToLong(StreamSurvey::timeoutMs)
            .reduce(CollectorSettings.USUAL_TIMEOUT_MS, Math::max);
    if (router.losses.rose()) {
      problems.add(Counter.EXPORTER_DECLARED_LOSSES);
    } else if (router.losses.areStatedSeldom(CollectorSettings.holdMs(timeoutMs))) {
      describeAssumption(StatedFact.LOSES_NOTHING);
    }
    if (problems.remove(Counter.FRAMES_WITHOUT_TIME)) {
      lines.add("  # Its flows have no usable end time, so they are placed by the promptest one.");
      lines.add("  stamp_by_arrival: true");
    }
    if (streams.stream().anyMatch(each -> each.decoder.cannotShowIpv6())) {
      problems.add(Counter.EXPORTER_WITHOUT_IPV6);
    }
    if (router.isProbe && router.carriesJumbos) {
      problems.add(Counter.RECORDS_OVERSIZED);
    }
    problems.stream().map(new LossLog()::line).forEach(changes::add);
  }

  /** Whether the router or this configuration needs a change before the switch can count it all. */
  public boolean needsChanges() {
    return !changes.isEmpty();
  }

  public String yaml() {
    return Stream.concat(lines.stream(), changes.stream().map(each -> "# TO FIX: " + each))
        .collect(joining("\n", "", "\n"));
  }

  private void describeStreams(List<StreamSurvey> streams) {
    if (streams.isEmpty()) {
      changes.add("no record of traffic could be read; watch for longer");
      return;
    }
    List<Long> domains = streams.stream().map(each -> each.id.domain()).sorted().toList();
    lines.add("  # CONFIRM: traffic came from the domains or sub-agents " + domains + ".");
    lines.add("  # A dead line card cannot be heard, so add any that is not among them.");
    lines.add("  streams: " + streams.size());
  }

  private void describeInterfaces(SortedSet<Long> interfaces) {
    lines.add(
        interfaces.isEmpty()
            ? "  # CONFIRM: its records name no interface, so it must monitor only the network's edge."
            : "  # CONFIRM: traffic entered by "
                + interfaces
                + ". If any is a core link, list the edge's here, and the rest as core_interfaces.");
    lines.add("  edge_interfaces: all");
  }

  private void describeAssumption(StatedFact fact) {
    lines.add(
        "  # CONFIRM: "
            + switch (fact) {
              case SAMPLES_PACKETS_ONCE ->
                  "its samples show no direction, so it must sample only ingress, or forward nothing.";
              case TRAFFIC_IS_APERIODIC ->
                  "it samples every nth packet, so no traffic may keep step with that. Prefer a random sampler.";
              case OUT_COUNTS_ARE_FORWARDED ->
                  "elements 23 and 24 count what it forwarded, and not replies.";
              case LOSES_NOTHING ->
                  "it has room for any flood. If not, have it state its losses every 10 s.";
              case FRAMES_ARE_PLAIN ->
                  "this probe gets no stacked tags, MPLS labels, trailers, merged packets or, if it is pmacct, fragments or long IPv6 headers. A switch on its host needs no such line.";
              case ALL_MONITORS_SAMPLE ->
                  "its records name no sampler, so no port or family may be monitored without one.";
              case CUTS_IDLE_FLOWS ->
                  "that timeout exports idle flows too. If not, set the inactive one to 15 s.";
            });
    lines.add("  " + fact.line());
  }

  private void describeRates(SortedSet<Integer> rates) {
    if (!rates.isEmpty() && rates.last() > 1) {
      lines.add(
          "  # It samples, so the switch's certificate needs --max-sampling-rate "
              + rates.last()
              + ".");
    }
  }

  private void describeUnconfirmedRate(RouterSurvey router) {
    if (!router.statesRatesSeldom()) {
      return;
    }
    if (router.rates.size() == 1) {
      lines.add(
          "  # It states its rate too seldom to wait for. Change this line along with its sampler.");
      lines.add("  sampling_rate: " + router.rates.first());
    } else {
      changes.add(new LossLog().line(Counter.EXPORTER_RATE_UNCONFIRMED));
    }
  }

  private void describeTimeouts(List<StreamSurvey> streams, RouterSurvey router) {
    LongSummaryStatistics timeoutsMs =
        streams.stream().mapToLong(StreamSurvey::timeoutMs).summaryStatistics();
    long holdMs = Math.max(timeoutsMs.getMax(), router.repeatsFlowStart ? 0 : router.longestHoldMs);
    if (holdMs + Collector.MAX_SKEW_MS > CollectorSettings.MAX_DELAY_MS) {
      changes.add(
          "it holds flows for up to "
              + holdMs / 1_000
              + " s; set its active and inactive timeouts to 60 s or less");
    } else if (timeoutsMs.getMin() == 0) {
      changes.add(
          "it has neither stated nor shown its active timeout; give that as active_timeout_ms");
    } else {
      lines.add(
          "  # CONFIRM: each monitor has its own timeouts, and none may be longer than this.");
      lines.add("  active_timeout_ms: " + timeoutsMs.getMax());
      if (timeoutsMs.getMax() + router.longestIdleMs > CollectorSettings.MAX_DELAY_MS) {
        describeAssumption(StatedFact.CUTS_IDLE_FLOWS);
      }
    }
    if (router.repeatsFlowStart) {
      lines.add("  repeats_flow_start: true");
    }
  }
}
