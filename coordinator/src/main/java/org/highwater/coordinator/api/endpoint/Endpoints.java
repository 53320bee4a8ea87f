package org.highwater.coordinator.api.endpoint;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.PATCH;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;
import static org.highwater.state.message.Role.ADMINISTRATOR;
import static org.highwater.state.message.Role.OPERATOR;
import static org.highwater.state.message.Role.VIEWER;

import java.util.List;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.fleet.Certificates;
import org.highwater.coordinator.api.fleet.Upgrades;
import org.highwater.coordinator.api.incident.Incidents;
import org.highwater.coordinator.api.incident.Mitigations;
import org.highwater.coordinator.api.query.Batch;
import org.highwater.coordinator.api.query.Edits;
import org.highwater.coordinator.api.query.Overview;
import org.highwater.coordinator.api.query.Queries;
import org.highwater.coordinator.api.query.Submissions;
import org.highwater.coordinator.api.series.HistoryBackups;
import org.highwater.coordinator.api.series.SeriesReads;
import org.highwater.coordinator.api.signon.SignOn;
import org.highwater.coordinator.api.stream.Streams;

/** The whole API, and who may call what. A test holds openapi.yaml to this table. */
public final class Endpoints {
  public static final String STATUS = "/v1/status";
  public static final String READY = "/readyz";
  public static final String RESTORE = "/v1/restore";
  public static final String RESTORE_HISTORY = "/v1/restore/history";
  public static final String BATCH = "/v1/queries/batch";
  public static final String LIST = "/v1/lists/{name}";
  public static final String EXPLAIN_LIST = LIST + "/explain";

  private Endpoints() {}

  public static List<Endpoint> of(Backend backend, Streams streams, RecentKeys recent) {
    Submissions submissions = new Submissions(backend);
    Edits edits = new Edits(backend);
    Overview overview = new Overview(backend);
    Queries queries = new Queries(backend);
    CurrentAnswers current = new CurrentAnswers(backend);
    AnswerReads answers = new AnswerReads(backend, current, recent);
    StreamRequests streaming = new StreamRequests(backend, streams);
    Devices devices = new Devices(backend, current);
    PrefixLists lists = new PrefixLists(backend);
    Health health = new Health(backend, current);
    AnswerMetrics metrics = new AnswerMetrics(backend, current, recent);
    Tokens tokens = new Tokens(backend);
    Membership members = new Membership(backend);
    Upgrades upgrades = new Upgrades(backend);
    Certificates certificates = new Certificates(backend);
    SignOn signOn = new SignOn(backend);
    Backups backups = new Backups(backend);
    SeriesReads series = new SeriesReads(backend);
    HistoryBackups historyBackups = new HistoryBackups(backend);
    Alerts alerts = new Alerts(backend);
    AlertDestinations destinations = new AlertDestinations(backend);
    Incidents incidents = new Incidents(backend);
    Mitigations mitigations = new Mitigations(backend);
    return List.of(
        new Endpoint(POST, "/v1/queries", OPERATOR, submissions::submit),
        new Endpoint(POST, BATCH, OPERATOR, call -> new Batch(backend, call).submit()),
        new Endpoint(POST, "/v1/queries/explain", VIEWER, submissions::explain),
        new Endpoint(GET, "/v1/queries", VIEWER, queries::list),
        new Endpoint(GET, "/v1/queries/{id}", VIEWER, queries::show),
        new Endpoint(PATCH, "/v1/queries/{id}", OPERATOR, edits::edit),
        new Endpoint(POST, "/v1/queries/{id}/explain", VIEWER, edits::explain),
        new Endpoint(DELETE, "/v1/queries/{id}", OPERATOR, queries::cancel),
        new Endpoint(GET, "/v1/queries/{id}/answers", VIEWER, answers::history),
        new Endpoint(GET, "/v1/queries/{id}/answers/{epoch}", VIEWER, answers::one),
        new Endpoint(GET, "/v1/queries/{id}/recent-keys", VIEWER, answers::recentKeys),
        new Endpoint(GET, "/v1/queries/{id}/series", VIEWER, series::series),
        new Endpoint(GET, "/v1/queries/{id}/percentile", VIEWER, series::percentile),
        new Endpoint(GET, "/v1/answers/stream", VIEWER, streaming::open),
        new Endpoint(GET, "/v1/overview", VIEWER, overview::show),
        new Endpoint(PUT, "/v1/overview", ADMINISTRATOR, overview::turnOn),
        new Endpoint(DELETE, "/v1/overview", ADMINISTRATOR, overview::turnOff),
        new Endpoint(GET, "/v1/lists", VIEWER, lists::list),
        new Endpoint(GET, LIST, VIEWER, lists::show),
        new Endpoint(PUT, LIST, OPERATOR, lists::put),
        new Endpoint(POST, EXPLAIN_LIST, OPERATOR, lists::explain),
        new Endpoint(DELETE, LIST, OPERATOR, lists::remove),
        new Endpoint(GET, "/v1/answers/metrics", VIEWER, metrics::scrape),
        new Endpoint(GET, "/v1/alerts", VIEWER, alerts::firing),
        new Endpoint(GET, "/v1/alerts/rules", VIEWER, alerts::rules),
        new Endpoint(POST, "/v1/alerts/rules", OPERATOR, alerts::addRule),
        new Endpoint(DELETE, "/v1/alerts/rules/{id}", OPERATOR, alerts::removeRule),
        new Endpoint(GET, "/v1/alerts/destinations", VIEWER, destinations::list),
        new Endpoint(PUT, "/v1/alerts/destinations/{name}", ADMINISTRATOR, destinations::put),
        new Endpoint(
            POST, "/v1/alerts/destinations/{name}/explain", ADMINISTRATOR, destinations::explain),
        new Endpoint(DELETE, "/v1/alerts/destinations/{name}", ADMINISTRATOR, destinations::remove),
        new Endpoint(GET, "/v1/incidents", VIEWER, incidents::list),
        new Endpoint(GET, "/v1/incidents/{id}", VIEWER, incidents::show),
        new Endpoint(GET, "/v1/mitigations", VIEWER, mitigations::list),
        new Endpoint(POST, "/v1/mitigations/{id}/approve", OPERATOR, mitigations::approve),
        new Endpoint(POST, "/v1/mitigations/{id}/withdraw", OPERATOR, mitigations::withdraw),
        new Endpoint(GET, "/v1/devices", VIEWER, devices::list),
        new Endpoint(GET, "/v1/fleet", VIEWER, devices::columns),
        new Endpoint(PATCH, "/v1/devices", ADMINISTRATOR, members::nameDevices),
        new Endpoint(GET, "/v1/devices/{ids}", VIEWER, devices::some),
        new Endpoint(PUT, "/v1/devices/{ids}", ADMINISTRATOR, members::enrol),
        new Endpoint(DELETE, "/v1/devices/{ids}", ADMINISTRATOR, members::retire),
        new Endpoint(PUT, "/v1/coordinators/{name}", ADMINISTRATOR, members::put),
        new Endpoint(DELETE, "/v1/coordinators/{name}", ADMINISTRATOR, members::remove),
        new Endpoint(POST, "/v1/seal", ADMINISTRATOR, members::seal),
        new Endpoint(GET, "/v1/upgrade", VIEWER, upgrades::status),
        new Endpoint(POST, "/v1/upgrade/finalize", ADMINISTRATOR, upgrades::finalizeUpgrade),
        new Endpoint(GET, "/v1/certificates", VIEWER, certificates::list),
        new Endpoint(POST, "/v1/certificates", ADMINISTRATOR, certificates::deliver),
        new Endpoint(GET, "/v1/revocations", VIEWER, members::revocations),
        new Endpoint(PUT, "/v1/revocations/{serial}", ADMINISTRATOR, members::revoke),
        new Endpoint(GET, "/v1/me", VIEWER, tokens::me),
        new Endpoint(POST, "/v1/me/sign-out", VIEWER, tokens::signOut),
        new Endpoint(GET, "/v1/tokens", ADMINISTRATOR, tokens::list),
        new Endpoint(POST, "/v1/tokens", ADMINISTRATOR, tokens::issue),
        new Endpoint(DELETE, "/v1/tokens/{id}", ADMINISTRATOR, tokens::revoke),
        new Endpoint(POST, "/v1/tokens/{id}/enable", ADMINISTRATOR, tokens::enable),
        new Endpoint(GET, "/v1/audit", ADMINISTRATOR, tokens::audit),
        new Endpoint(GET, "/v1/backup", ADMINISTRATOR, backups::take),
        new Endpoint(POST, RESTORE, ADMINISTRATOR, backups::restore),
        new Endpoint(GET, "/v1/backup/history", ADMINISTRATOR, historyBackups::take),
        new Endpoint(POST, RESTORE_HISTORY, ADMINISTRATOR, historyBackups::restore),
        new Endpoint(GET, STATUS, VIEWER, health::status),
        new Endpoint(GET, SignOn.PATH, null, signOn::isOffered),
        new Endpoint(POST, SignOn.PATH + "/browser", null, signOn::beginInBrowser),
        new Endpoint(POST, SignOn.PATH + "/device", null, signOn::beginOnDevice),
        new Endpoint(POST, SignOn.PATH, null, signOn::finish),
        new Endpoint(GET, READY, null, health::ready),
        new Endpoint(GET, "/metrics", null, health::metrics),
        new Endpoint(GET, "/openapi.json", null, call -> Reply.json(OpenApi.DOCUMENT)));
  }
}
