package org.highwater.traffic.survey;

import static java.util.stream.Collectors.joining;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.highwater.traffic.collector.Collector;
import org.highwater.traffic.collector.CollectorSettings;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.highwater.traffic.live.LossLog;
import org.highwater.traffic.survey.RouterSurvey.StreamSurvey;

/**
 * The {@code source} section of a switch's configuration for one surveyed router, in YAML. Exports
 * cannot establish a fact about the router's configuration, so each has the value {@code FILL_IN},
 * with which no switch starts, beneath a comment on what was seen.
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
    if (!router.rates.isEmpty() && router.rates.last() > 1) {
      lines.add(
          "  # The switch's certificate needs --max-sampling-rate " + router.rates.last() + ".");
    }
    describeUnconfirmedRate(router);
    router.assumed.forEach(this::describeAssumption);
    List<StreamSurvey> ofFlows = streams.stream().filter(each -> each.carriesFlows).toList();
    if (!ofFlows.isEmpty()) {
      describeTimeouts(ofFlows, router);
    } else if (!streams.isEmpty() && !from.startsWith("sflow")) {
      ask("export_delay_ms", "It sent only packet samples. Write 0 if it has no flow cache too.");
    }
    List<Counter> problems = new ArrayList<>(router.problems());
    if (router.isProbe || ofFlows.stream().anyMatch(each -> each.decoder.comesFromProbe())) {
      lines.add(
          "  # It is softflowd or pmacct, so the switch must run on its host, with CAP_NET_RAW.");
    }
    if (router.countsReplies) {
      changes.add(
          "elements 23 and 24 may count replies, which widens every bound; export each direction in its own record");
    } else if (router.hasOutCounts) {
      describeAssumption(StatedFact.OUT_COUNTS_ARE_FORWARDED);
    }
    if (router.statesLossesSeldom()) {
      problems.add(Counter.EXPORTER_LOSSES_UNCONFIRMED);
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
    ask(
        "streams",
        "Traffic came from the domains or sub-agents "
            + domains
            + ". Write "
            + streams.size()
            + ", or more if a line card was idle or dead.");
  }

  private void describeInterfaces(SortedSet<Long> interfaces) {
    ask(
        "edge_interfaces",
        interfaces.isEmpty()
            ? "Its records name no interface. Write all if it monitors only the network's edge."
            : "Traffic entered by "
                + interfaces
                + ". Write all if none is a core link. Otherwise list the edge's here, and the rest as core_interfaces.");
  }

  private void ask(String key, String hint) {
    lines.add("  # " + hint);
    lines.add("  " + key + ": FILL_IN");
  }

  private void describeAssumption(StatedFact fact) {
    ask(
        fact.key(),
        "Write true if "
            + switch (fact) {
              case SAMPLES_PACKETS_ONCE ->
                  "it meters only ingress, or forwards nothing. Its exports show no direction.";
              case TRAFFIC_IS_APERIODIC ->
                  "you accept that traffic in step with its sampler, which takes every nth packet, is miscounted. A random sampler has no such risk.";
              case OUT_COUNTS_ARE_FORWARDED ->
                  "elements 23 and 24 count what it forwarded, and not replies.";
              case ALL_MONITORS_SAMPLE ->
                  "its options state the rate of every monitor. Its records do not show which is theirs.";
              case SENDS_NO_SAMPLING_RATE ->
                  "it never exports a sampling rate. If its options only come seldom, have it send them every 10 s, and delete this line and sampling_rate.";
              case CUTS_IDLE_FLOWS ->
                  "its active timeout exports idle flows too. If not, set the inactive one to 15 s.";
            });
  }

  private void describeUnconfirmedRate(RouterSurvey router) {
    if (router.lacksRates && router.rates.isEmpty()) {
      ask(
          "sampling_rate",
          "It has stated no rate. Write n if it samples 1 packet in n, or 1 if all count.");
      describeAssumption(StatedFact.SENDS_NO_SAMPLING_RATE);
    }
    if (!router.statesRatesSeldom()) {
      return;
    }
    if (router.rates.size() == 1 && !router.statesRatesTooSeldom) {
      ask(
          "sampling_rate",
          "It states its rate too seldom to wait for. Write "
              + router.rates.first()
              + ", and change that along with its sampler. Or have it send options every 10 s, and delete this line.");
    } else {
      changes.add(new LossLog().line(Counter.EXPORTER_RATE_UNCONFIRMED));
    }
  }

  private void describeTimeouts(List<StreamSurvey> streams, RouterSurvey router) {
    long holdMs = router.holdMs();
    if (holdMs + Collector.MAX_SKEW_MS > CollectorSettings.MAX_DELAY_MS) {
      changes.add(
          "it holds flows for up to "
              + holdMs / 1_000
              + " s; set its active and inactive timeouts to 60 s or less");
      return;
    }
    if (router.repeatsFlowStart || streams.stream().anyMatch(each -> each.statedTimeoutMs == 0)) {
      ask(
          "active_timeout_ms",
          "Write the longest active timeout of its monitors. Flows were held for up to "
              + holdMs
              + " ms.");
    }
    if (holdMs + router.longestIdleMs > CollectorSettings.MAX_DELAY_MS) {
      describeAssumption(StatedFact.CUTS_IDLE_FLOWS);
    }
    if (router.repeatsFlowStart) {
      ask("repeats_flow_start", "Write true if its records keep a flow's first start, as seen.");
    }
  }
}
