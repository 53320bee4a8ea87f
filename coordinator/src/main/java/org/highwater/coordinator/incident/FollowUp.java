package org.highwater.coordinator.incident;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.highwater.core.query.Field;
import org.highwater.core.query.KeyPart;
import org.highwater.core.query.Measure;
import org.highwater.core.query.Query;
import org.highwater.core.query.Threshold;
import org.highwater.state.message.Breakdown;
import org.highwater.state.model.IncidentArchive;

/** One of the queries that are asked about an incident's target. */
record FollowUp(Breakdown.Kind kind, List<KeyPart> key) {
  /**
   * A key with a sixteenth of the traffic is sure to be listed. So traffic that fills a prefix
   * evenly shows at the next length, four bits longer.
   */
  private static final double SHARE = 0.04;

  private static final double EPSILON = 0.5;

  /** Of IPv4. Those of IPv6 are twice these. */
  private static final List<Integer> LENGTHS = List.of(8, 12, 16, 20, 24, 32);

  /** Reflection has one source port and a SYN flood one destination port, so each has a query. */
  static List<FollowUp> allFor(Target target) {
    KeyPart proto = KeyPart.whole(Field.PROTO);
    List<FollowUp> all = new ArrayList<>();
    all.add(new FollowUp(Breakdown.Kind.PROTOCOLS, List.of(proto)));
    all.add(
        new FollowUp(Breakdown.Kind.SOURCE_PORTS, List.of(proto, KeyPart.whole(Field.SRC_PORT))));
    all.add(
        new FollowUp(
            Breakdown.Kind.DESTINATION_PORTS, List.of(proto, KeyPart.whole(Field.DST_PORT))));
    all.add(
        new FollowUp(
            Breakdown.Kind.ENTRY_POINTS,
            List.of(KeyPart.whole(Field.DEVICE), KeyPart.whole(Field.IN_IF))));
    boolean isSource = target.field().equals("src_ip");
    for (int length : LENGTHS) {
      all.add(
          new FollowUp(
              isSource ? Breakdown.Kind.DESTINATIONS : Breakdown.Kind.SOURCES,
              List.of(KeyPart.prefix(isSource ? Field.DST_IP : Field.SRC_IP, length, 2 * length))));
    }
    return all;
  }

  /** By which any leader finds this query of the incident's newest round, and submits it once. */
  String idempotencyKey(LiveIncident incident) {
    return incident.number() + " " + incident.record.getRound().getNumber() + " " + key;
  }

  /**
   * @param lead the query that shows the incident best
   */
  Query query(LiveIncident incident, Query lead) {
    String fields = key.stream().map(KeyPart::toString).collect(Collectors.joining(", "));
    return new Query(
        IncidentArchive.idOf(incident.number()) + " by " + fields,
        key,
        lead.measure().isDistinct() ? Measure.PACKETS : lead.measure(),
        incident.target().narrow(lead.filter()),
        Threshold.shareOfMatched(SHARE),
        EPSILON,
        Query.DEFAULT_DELTA);
  }
}
