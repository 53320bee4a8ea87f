package org.highwater.traffic.live;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.highwater.traffic.decode.Counter;
import org.highwater.traffic.decode.StatedFact;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Tells an operator why epochs are incomplete and what to do, once a minute for each cause. */
public final class LossLog {
  private static final Logger LOG = LoggerFactory.getLogger(LossLog.class);

  /** Chosen, not measured: a lasting fault writes 1,440 lines a day. */
  private static final int QUIET_MS = 60_000;

  private final Map<Counter, Long> loggedMs = new EnumMap<>(Counter.class);
  private final Map<Counter, String> lines = new EnumMap<>(Counter.class);

  /** Notes a cause with its usual advice. */
  public void note(Counter why, @Nullable Object about, long nowMs) {
    note(why, nowMs, () -> about + ": " + advice(why));
  }

  public void note(Counter why, long nowMs, Supplier<String> text) {
    Long before = loggedMs.get(why);
    if (before == null || Math.abs(nowMs - before) >= QUIET_MS) {
      loggedMs.put(why, nowMs);
      lines.put(why, why.label() + ": " + text.get());
      // Every healthy stream begins once.
      LOG.atLevel(why == Counter.EXPORTER_ARRIVALS ? Level.INFO : Level.WARN).log(lines.get(why));
    }
  }

  /** Notes news that will not be repeated, even within the cause's quiet minute. */
  public void noteAtOnce(Counter why, long nowMs, String text) {
    loggedMs.remove(why);
    note(why, nowMs, () -> text);
  }

  /** Notes samples that the certificate does not allow, with the command that would allow them. */
  public void noteSamplingNotAllowed(@Nullable Object about, int rate, long nowMs) {
    note(
        Counter.RECORDS_SAMPLING_NOT_ALLOWED,
        nowMs,
        () ->
            about
                + ": this switch's certificate does not allow samples of 1 in "
                + rate
                + ". Run 'highwater cert rotate --dir DIR --max-sampling-rate "
                + rate
                + " SWITCH.pem', copy the new certificate and key to the switch, and restart it");
  }

  /** The last line that was logged about this cause. */
  public String line(Counter why) {
    return lines.getOrDefault(why, why.label() + ": " + advice(why));
  }

  private static String add(StatedFact fact) {
    return "add '" + fact.line() + "'";
  }

  private static String advice(Counter why) {
    return switch (why) {
      case DATAGRAMS_NOT_ALLOWED -> "ignored; name it in exporters if it belongs here";
      case SETS_WITHOUT_TEMPLATE -> "no template yet; have the exporter repeat them more often";
      case SETS_UNUSABLE ->
          "records cannot be read; they need addresses, protocol, and packet and byte delta"
              + " counts, or a packet's first bytes";
      case RECORDS_UNKNOWN_RATE ->
          "no sampling rate of the form 1 in n is known; export it for every monitor. For a"
              + " router that exports none, set sampling_rate (1 if unsampled)."
              + " Selection by flow, time or hash cannot be used";
      case FRAMES_UNKNOWN_TYPE ->
          "samples of no known type may hold IP, so they count as lost; have the agent send plain Ethernet or IP headers, and pmacct name one card";
      case FRAMES_FIELDS_CUT ->
          "samples end before their ports or flags, which widens the bounds of the queries that use those; have the agent send more bytes of each packet";
      case RECORDS_SCALED_ALREADY ->
          "the exporter multiplies its counts by the sampling rate itself; have it send sFlow, or not sample";
      case RECORDS_OVERFLOWED ->
          "a flow's count has wrapped, is stuck at its maximum or is impossible; export 64 bits, or shorten the active timeout";
      case RECORDS_UNEXPECTEDLY_SAMPLED -> "the exporter samples, despite sampling_rate: 1";
      case RECORDS_OVERSIZED ->
          "packets are longer than the link is known to carry; add 'max_packet_bytes: 9216' or its MTU, or if the probe's card merges"
              + " them, run 'ethtool -K CARD gro off lro off tso off gso off"
              + " tx-udp-segmentation off'";
      case RECORDS_UNKNOWN_INTERFACE ->
          "edge_interfaces is set, but records name no input interface; export it, or leave that"
              + " setting out";
      case RECORDS_POSSIBLE_REPLIES ->
          "elements 23 and 24 may count replies, so they are in the bound, or without 23 cost their epochs. If they count what the router forwarded, "
              + add(StatedFact.OUT_COUNTS_ARE_FORWARDED)
              + ". Otherwise export each direction in its own record";
      case FRAMES_MISCOUNTED ->
          "the probe's card has stacked tags, labels, trailers or fragments that it miscounts. Use 'from: capture://CARD' in its place";
      case FRAMES_UNWATCHED ->
          "softflowd and pmacct drop and miscount packets without saying so, and count only while the switch watches their card. Use 'from: capture://CARD' or 'highwater capture' in their place, or run the switch on their host, with CAP_NET_RAW";
      case RECORDS_UNCOUNTED ->
          "a record's other counters show traffic that its deltas lack, which is in the bound if elements 85 and 86 give it, and otherwise costs the open epochs. Export all traffic in elements 1 and 2, or their reverses";
      case RECORDS_WITHOUT_DIRECTION ->
          "records do not say whether they were metered on ingress or egress, so traffic may count twice. Export flowDirection, or if the router meters only ingress, "
              + add(StatedFact.SAMPLES_PACKETS_ONCE);
      case RECORDS_WITHOUT_SAMPLER ->
          "records do not show that the options' rate is theirs, so their monitor may have another. Export the sampler's id, or if the options state every monitor's rate, "
              + add(StatedFact.ALL_MONITORS_SAMPLE);
      case RECORDS_EARLY -> "the exporter's clock is ahead; set it by NTP";
      case FRAMES_WITHOUT_TIME ->
          "records have no usable end time; export one, or use NetFlow v9 if its IPFIX has only uptimes";
      case RECORDS_WITHOUT_START ->
          "a flow's rate is unknown without a start before its end; export that. If its records"
              + " repeat its first start, add 'repeats_flow_start: true' and active_timeout_ms";
      case RECORDS_COARSE_TIME ->
          "a flow whose times are in whole seconds cannot be split exactly between epochs, which widens every bound; export its start"
              + " and end in milliseconds, or send packet samples";
      case RECORDS_QUEUE_FULL -> "raise buffer_megabytes, or shorten the exporter's timeouts";
      case SEQUENCE_GAPS -> "datagrams were lost or repeated, or the exporter restarted";
      case PORTS_UNBALANCED ->
          "sample that port on ingress only, at the rate that its samples state. If it is not at the edge, or its samples name its bundle or its members, leave it out of edge_interfaces and restart the switch";
      case SAMPLES_IN_BATCHES ->
          "a batch of samples may be of the epoch before its arrival, so it widens the bounds of both; have the agent send at least every 200 ms";
      case RECORDS_SAMPLED_PERIODICALLY ->
          "the exporter samples every nth packet, so it may miss all of a flow that keeps step with it. Have it sample at random,"
              + " or if many flows mix on its links, add 'traffic_is_aperiodic: true' to its source";
      case SAMPLERS_TOO_MANY -> "one sub-agent samples over 4,096 ports; sample only the edge";
      case EXPORTER_DROPS ->
          "the agent drops samples, or does not sample at the rate that it states; have it sample fewer packets";
      case EXPORTER_SILENCES ->
          "not heard after an epoch's end; have it speak more often. If this stream is gone for good,"
              + " give the number that are left as streams";
      case STREAMS_NOT_SAVED ->
          "cannot be written, so a restart would hide a silent line card. Set STATE_DIRECTORY to a"
              + " folder that this switch may write, or give the number of the router's observation"
              + " domains or sFlow agents as streams";
      case EXPORTER_STALLS -> "the exporter was held up, so it may have lost or delayed traffic";
      case EXPORTER_CLOCK_WRONG ->
          "its datagrams' times are too far from their arrival; set its clock and this"
              + " host's by NTP";
      case EXPORTER_RATE_CHANGES -> "the sampling rate changed, at a moment that is not known";
      case EXPORTER_RATE_UNCONFIRMED ->
          "the sampling rate was not stated after an epoch's end; have the exporter repeat"
              + " its options every 10 s. Once a minute will do if sampling_rate agrees, with"
              + " all_monitors_sample if they name other ports or samplers than the records do. If it never"
              + " sends a rate, set sampling_rate and "
              + add(StatedFact.SENDS_NO_SAMPLING_RATE);
      case RECORDS_UNKNOWN_DIRECTION ->
          "traffic may have been seen leaving, and would count twice; sample or export one-way flows on"
              + " ingress only, or set edge_interfaces to leave out those from egress, and sample or monitor every port that it lists on ingress. An sFlow agent should poll every port's counters. If it samples only ingress, or forwards nothing, add 'samples_packets_once: true' to its source";
      case LISTENER_CLOCK_STEPS -> "this host's clock was stepped; have it slewed instead";
      case EXPORTER_ARRIVALS -> "the input has just begun; epochs count from its first whole one";
      case EXPORTER_DECLARED_LOSSES ->
          "the exporter says that it ignored packets or did not send flows, which widens the bound if"
              + " it counts them in time. Enlarge its cache, raise its export limit or sample fewer packets,"
              + " and have it repeat its statistics every 10 s";
      case EXPORTER_LOSSES_UNCONFIRMED ->
          "it states its totals of losses too seldom to wait for. Have it repeat its statistics every 10 s";
      case EXPORTER_WITHOUT_IPV6 ->
          "NetFlow v5 cannot carry IPv6. Export v9 or IPFIX, or if no IPv6 enters at this router,"
              + " add 'families: [ipv4]' to its source";
      case EXPORTER_TIMEOUT_UNKNOWN ->
          "the exporter does not state its active timeout, so it may be holding back a long flow."
              + " Set its timeouts to 60 s or less, and add 'active_timeout_ms: 60000', or the longest that its monitors have, to its source";
      case EXPORTER_TIMEOUTS_ADD_UP ->
          "the exporter may hold a flow for both timeouts in turn, which is too long to wait. Set its inactive timeout to 15 s, or if its active one exports idle flows too, "
              + add(StatedFact.CUTS_IDLE_FLOWS);
      case EXPORTER_STREAMS_EXCEEDED ->
          "more streams carry traffic than are stated, so it may count twice. Stop the second export, or correct streams if each has traffic of its own";
      case EDGE_INTERFACES_UNMATCHED ->
          "add each to edge_interfaces or core_interfaces. A port may have been mistyped, renumbered or put in a bundle";
      default -> "traffic may have been missed, so this switch sits out the epochs affected";
    };
  }
}
