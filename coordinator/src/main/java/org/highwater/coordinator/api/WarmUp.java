package org.highwater.coordinator.api;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.highwater.admission.AdmissionSettings;
import org.highwater.admission.decision.AdmissionPolicy;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.query.QueryViews;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.budget.Verdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.SampledRecord;
import org.highwater.core.flow.TrafficStats;
import org.highwater.core.json.QueryJson;
import org.highwater.core.plan.Measurement;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.planner.Planner;
import org.highwater.core.query.Query;
import org.highwater.language.QueryText;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.wire.codec.PlanCodec;

/**
 * Takes a few queries most of the way in, against made-up traffic, and saves nothing. The first
 * real requests would otherwise wait half a second for hundreds of classes to load.
 */
final class WarmUp {
  private static final List<String> QUERIES =
      List.of(
          "SELECT src_ip HAVING COUNT(DISTINCT dst_ip) > 2000 WITHIN 10%",
          "SELECT src_ip WHERE tcp_flags HAS (syn) HAVING COUNT(DISTINCT dst_port) > 90k WITHIN 50%",
          "SELECT dst_ip/24 WHERE proto = udp AND src_port IN (53, 1900-1910)"
              + " AND dst_ip IN (198.51.100.0/24, 203.0.113.0/24, 2001:db8::/48, 2001:db8:2::/48)"
              + " HAVING SUM(bytes) > 1% OF matched WITHIN 10%");

  private static final long RECORDS = 1_000_000;

  private WarmUp() {}

  static List<Verdict> run() {
    Catalog catalog = new Catalog(Plan.NONE, DeviceSet.parse("0"), List.of(), Set.of());
    AdmissionPolicy assessor = new AdmissionPolicy(AdmissionSettings.withHeadroom(2));
    assessor.refresh(List.of(busySwitch()), catalog);
    return QUERIES.stream().map(text -> submit(text, assessor, catalog)).toList();
  }

  private static Verdict submit(String text, AdmissionPolicy assessor, Catalog catalog) {
    Query query = QueryJson.parse(Json.bytes(QueryJson.write(QueryText.parse(text))));
    Verdict verdict = assessor.assess(query, catalog);
    Reply.json(QueryViews.verdict(query, verdict));
    if (verdict instanceof Verdict.Admitted admitted) {
      var unused = AdmissionCodec.submit(query, admitted, "", 0).build().toByteArray();
      Measurement measurement = Planner.measurementFor(query, 1, catalog.plan());
      PlanCodec.decode(
          PlanCodec.encode(
              new PlannedQuery(1, query, measurement, verdict.envelope(), 1, 1, 1, 1)));
    }
    return verdict;
  }

  private static TrafficStats busySwitch() {
    long header = Header.of(false, 53, 443, 17, 0);
    List<SampledRecord> rows =
        LongStream.range(0, 256)
            .mapToObj(row -> new SampledRecord(0, row << 16, 0, row, header, 1, 1))
            .toList();
    return new TrafficStats(
        0,
        0,
        0,
        RECORDS,
        RECORDS,
        RECORDS,
        rows,
        rows,
        List.of(),
        RECORDS,
        RECORDS,
        0,
        0,
        0,
        0,
        0,
        TrafficStats.Input.DIRECT,
        0,
        false);
  }
}
