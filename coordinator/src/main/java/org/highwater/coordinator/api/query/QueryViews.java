package org.highwater.coordinator.api.query;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.highwater.admission.decision.Admission;
import org.highwater.coordinator.api.call.Json;
import org.highwater.core.budget.Budget;
import org.highwater.core.budget.Cost;
import org.highwater.core.budget.Offers;
import org.highwater.core.budget.Verdict;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Envelope;
import org.highwater.core.query.Query;
import org.highwater.core.query.QueryIds;
import org.highwater.language.QueryText;
import org.highwater.state.machine.AlertState;
import org.highwater.state.message.AlertRule;
import org.highwater.state.model.PublicNames;
import org.highwater.state.model.QueryVersion;
import org.highwater.state.model.StoredQuery;

/** Queries and verdicts as the API shows them. */
public final class QueryViews {
  /** With the longest filters, so many versions take about 10 MB of a reply. */
  private static final int MAX_VERSIONS_SHOWN = 25;

  private QueryViews() {}

  /** Only what never changes, so that a retry gets the same bytes. */
  static ObjectNode admitted(StoredQuery stored) {
    QueryVersion first = stored.first();
    ObjectNode json =
        Json.object()
            .put("id", QueryIds.of(stored.number()))
            .put("first_epoch", first.toldFirstEpoch())
            .put("owner", stored.owner())
            .put("submitted_at_ms", first.receipt().getSubmittedAtMs());
    return json.setAll(version(first));
  }

  /** The reply to an edit, which never changes either. */
  static ObjectNode edited(QueryVersion version) {
    return Json.object()
        .put("id", QueryIds.of(version.planned().number()))
        .setAll(version(version));
  }

  private static ObjectNode version(QueryVersion version) {
    ObjectNode json =
        Json.object()
            .put("version", version.planned().queryVersion())
            .put("from_epoch", version.toldFirstEpoch())
            .put("name", version.query().name())
            .put("quota_share", version.receipt().getShare());
    putOkFromEpoch(json, version, version.toldFirstEpoch());
    withWarnings(json, version.receipt().getWarningsList()).setAll(forms(version.query()));
    return json.setAll(price(version.query(), version.firstEnvelope(), version.cost()));
  }

  /** The field is absent if every answer is promised to be ok. */
  private static void putOkFromEpoch(ObjectNode json, QueryVersion version, long fromEpoch) {
    json.remove("ok_from_epoch");
    if (version.awaitsFullWindow()) {
      json.put("ok_from_epoch", fromEpoch + version.fillingEpochs());
    }
  }

  /** Replaces the warnings, whose field is absent if there are none. */
  static ObjectNode withWarnings(ObjectNode json, List<String> warnings) {
    json.remove("warnings");
    warnings.forEach(warning -> json.withArrayProperty("warnings").add(warning));
    return json;
  }

  /** What the newest versions that are still kept asked, oldest first. */
  static ArrayNode versions(StoredQuery stored) {
    ArrayNode list = Json.object().arrayNode();
    List<QueryVersion> all = stored.versions();
    for (QueryVersion version :
        all.subList(Math.max(0, all.size() - MAX_VERSIONS_SHOWN), all.size())) {
      ObjectNode json = list.addObject();
      json.put("version", version.planned().queryVersion())
          .put("from_epoch", version.planned().firstEpoch())
          .put("saved_at_ms", version.receipt().getSubmittedAtMs())
          .setAll(forms(version.query()));
      if (version.originalFirstEpoch() != version.planned().firstEpoch()) {
        json.put("original_from_epoch", version.originalFirstEpoch());
      }
    }
    return list;
  }

  static ObjectNode cancelled(StoredQuery stored) {
    ObjectNode json =
        Json.object()
            .put("id", QueryIds.of(stored.number()))
            .put("last_epoch", stored.planned().lastEpoch());
    ArrayNode rules = json.putArray("alert_rules");
    for (AlertRule rule : stored.endedRules()) {
      rules
          .addObject()
          .put("id", AlertState.idOf(rule.getNumber()))
          .put("owner", rule.getOwner())
          .put("destination", rule.getDestination());
    }
    return json;
  }

  /** Its newest version, with the present envelope, and the last answer's traffic if known. */
  static ObjectNode current(StoredQuery stored, PublicNames names, Admission admission) {
    ObjectNode json =
        admitted(stored).put("state", state(stored)).put("public_name", names.of(stored));
    if (stored.versions().size() > 1) {
      json.put("first_name", stored.first().query().name()).setAll(version(stored.newest()));
    }
    // The saved warnings may be out of date, and a listing would take too long to renew them.
    json.remove("warnings");
    json.put("first_epoch", stored.planned().firstEpoch());
    json.put("from_epoch", stored.newest().planned().firstEpoch());
    putOkFromEpoch(json, stored.newest(), stored.newest().planned().firstEpoch());
    ArrayNode chosen = json.putArray("chosen");
    if (stored.newest().request().leavesThreshold()) {
      chosen.add("threshold");
    }
    if (stored.newest().request().leavesEpsilon()) {
      chosen.add("epsilon");
    }
    if (stored.isOfTheOverview()) {
      json.put("overview", true);
    }
    json.put("gives_early_notices", stored.isStanding() && stored.planned().givesNotices());
    Envelope envelope = stored.planned().envelope();
    json.withObjectProperty("envelope")
        .put("total", envelope.total())
        .put("busiest_switch", envelope.busiestSwitch())
        .put("below_threshold", envelope.isBelowThreshold(stored.planned().query()))
        .put("from_epoch", stored.newest().envelopeFromEpoch());
    admission
        .trafficOf(stored.planned())
        .filter(seen -> stored.isStanding())
        .ifPresent(
            seen ->
                json.putObject("traffic")
                    .put("epoch", seen.epoch())
                    .put("total", seen.traffic().total())
                    .put("busiest_switch", seen.traffic().busiestSwitch())
                    .put("part_of_envelope", seen.partOf(envelope))
                    .put("outside_envelope", seen.partOf(envelope) > 1));
    return stored.isStanding()
        ? json
        : json.put("last_epoch", stored.planned().lastEpoch())
            .put("cancelled_at_ms", stored.cancelledAtMs());
  }

  static String state(StoredQuery stored) {
    return stored.isStanding() ? "standing" : "cancelled";
  }

  public static ObjectNode verdict(Query query, Verdict verdict) {
    ObjectNode json = forms(query).setAll(price(query, verdict.envelope(), verdict.cost()));
    if (verdict instanceof Verdict.Refused refused) {
      json.put("detail", refused.detail())
          .put("budget", refused.budget().label())
          .put("unit", refused.budget().unit())
          .put("needed", refused.needed())
          .put("available", refused.available())
          .put("kept_for_cheaper", refused.kept());
      json.set("offer", offers(query, refused.offers()));
    }
    return json;
  }

  /** The explanation of an edit that takes over this version's reservation. */
  static ObjectNode fitsInPlaceOf(QueryVersion present, Query query) {
    return forms(query)
        .put("verdict", "fits")
        .put("quota_share", present.receipt().getShare())
        .setAll(price(query, present.planned().envelope(), present.cost()));
  }

  static ObjectNode offers(Query query, Offers offers) {
    ObjectNode json = Json.object();
    offers
        .epsilon()
        .ifPresent(
            epsilon ->
                json.put("epsilon", epsilon)
                    .set("with_epsilon", forms(query.withEpsilon(epsilon))));
    offers
        .threshold()
        .ifPresent(
            value -> {
              ObjectNode offered = forms(query.withThresholdRaisedTo(value));
              json.set("threshold", offered.at("/query/threshold"));
              json.set("with_threshold", offered);
            });
    offers.withoutDevices().ifPresent(other -> json.set("with_device_filter", forms(other)));
    return json;
  }

  /** The threshold and the epsilon stand out, since admission may have chosen them. */
  private static ObjectNode forms(Query query) {
    ObjectNode written = QueryJson.write(query);
    ObjectNode json = Json.object().put("text", QueryText.print(query)).set("query", written);
    return json.put("epsilon", query.epsilon()).set("threshold", written.get("threshold"));
  }

  private static ObjectNode price(Query query, Envelope envelope, Cost cost) {
    String unit =
        switch (query.measure().kind()) {
          case BYTES -> "bytes";
          case PACKETS -> "packets";
          case DISTINCT -> "pairs";
        };
    ObjectNode json = Json.object();
    json.putObject("envelope")
        .put("total", envelope.total())
        .put("busiest_switch", envelope.busiestSwitch())
        .put("unit", unit)
        .put("below_threshold", envelope.isBelowThreshold(query))
        .put("covers_sampled_input", envelope.leavesRoomForSampling())
        .put("needs_full_window", envelope.needsFullWindow());
    ObjectNode amounts = json.putObject("cost");
    long[] byBudget = cost.toArray();
    for (int budget = 0; budget < byBudget.length; budget++) {
      amounts.put(Budget.values()[budget].label(), byBudget[budget]);
    }
    return json;
  }
}
