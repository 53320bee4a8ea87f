package org.highwater.lab.attack;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.highwater.client.HighwaterClient;
import org.highwater.client.HighwaterException;
import org.highwater.client.Request;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.core.catalog.Member;
import org.highwater.core.plan.HashSecrets;
import org.highwater.core.time.Epochs;
import org.highwater.identity.Authority;
import org.highwater.lab.history.Entry.Attack;
import org.highwater.language.QueryText;
import org.highwater.wire.codec.PlanCodec;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.message.PlanUpdate;
import org.highwater.wire.message.StatsMessage;
import org.highwater.wire.message.Upstream;
import org.highwater.wire.tls.Credentials;

/**
 * Attacks a lab's coordinators in turn, first with no token and then with the key of a switch that
 * has no traffic. It also plays the administrator, who revokes that key at the end of each round.
 * It records what came of each attack and judges nothing; {@code lab check} does that.
 */
public final class Attacker implements AutoCloseable {
  /** More than the API keeps of connections without a token. */
  private static final int FLOOD_CONNECTIONS = 2_500;

  private static final int BODY_BYTES = 65_536;
  private static final int PLAN_CLAIMS = 20;

  /** Admission reads the switches' statistics once an epoch. */
  private static final int STUDY_MS = Epochs.LENGTH_MS + 2_000;

  /** The new secret holds from the first epoch that starts 2.5 s after a revocation. */
  private static final int NEW_SECRET_MS = 3_500;

  private static final int SAMPLING_RATE = 1_024;

  private static final String CHEAP_QUERY =
      "SELECT dst_ip WHERE dst_ip IN 203.0.113.0/24 HAVING SUM(packets) > 5% OF MATCHED WITHIN 20%";

  /** Samples of 1 packet in 1,024 give 44% at best. */
  private static final String QUERY_BEYOND_SAMPLES =
      "SELECT dst_ip HAVING SUM(bytes) > 1 Gbps WITHIN 10%";

  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

  private final int id;
  private final Authority authority;
  private final Path keys;
  private final List<Member> members;
  private final HighwaterClient administrator;
  private final Consumer<Attack> record;
  private int rounds;

  /**
   * Enrols the switch that it will play.
   *
   * @param lab the directory of a running lab
   */
  public Attacker(Path lab, String token, int id, Consumer<Attack> record) throws IOException {
    this.id = id;
    this.record = record;
    authority = Authority.load(lab.resolve("tls"));
    keys = lab.resolve("stolen");
    members = CoordinatorConfig.load(lab.resolve("coordinators/coordinator-0.yaml")).coordinators();
    administrator =
        HighwaterClient.connect(
            members.stream().map(each -> URI.create(each.api())).toList(), token);
    administrator.call(Request.put("/v1/devices/" + id, JSON.objectNode()));
  }

  /** Takes about half a minute. A fault that cuts it short leaves the later attacks unrecorded. */
  public void round() throws InterruptedException {
    Member target = members.get(rounds++ % members.size());
    try {
      floodWithoutToken(target);
      Credentials stolen = authority.issueSwitch(id, keys);
      HashSecrets known;
      try {
        known = misuse(stolen, target);
      } finally {
        revoke(stolen);
      }
      afterRevocation(stolen, known, target);
    } catch (IOException | HighwaterException interruptedByAFault) {
      Thread.sleep(Epochs.LENGTH_MS);
    }
  }

  private void floodWithoutToken(Member target) throws IOException, InterruptedException {
    long fromMs = System.currentTimeMillis();
    URI api = URI.create(target.api());
    InetSocketAddress port = new InetSocketAddress(api.getHost(), api.getPort());
    byte[] head =
        "POST /v1/queries HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n"
            .formatted(BODY_BYTES)
            .getBytes(US_ASCII);
    String statusLine;
    try (Socket socket = new Socket(port.getAddress(), port.getPort())) {
      socket.setSoTimeout(Epochs.DEADLINE_MS);
      socket.getOutputStream().write(head);
      statusLine =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII)).readLine();
    } catch (SocketTimeoutException waitsForTheBody) {
      statusLine = null;
    }
    note(
        Attack.Kind.UNFINISHED_BODY,
        target,
        fromMs,
        JSON.objectNode().put("status_line", statusLine));
    try (Flood flood = new Flood(port, Arrays.copyOf(head, BODY_BYTES), FLOOD_CONNECTIONS)) {
      while (flood.attempts() < FLOOD_CONNECTIONS
          && System.currentTimeMillis() < fromMs + STUDY_MS) {
        Thread.sleep(50);
      }
    }
  }

  /** Returns the hash secrets that it learned. */
  private HashSecrets misuse(Credentials stolen, Member target)
      throws IOException, InterruptedException {
    long fromMs = System.currentTimeMillis();
    try (HostileSwitch stranger = new HostileSwitch(stolen, portOf(target), "highwater/0")) {
      note(Attack.Kind.OTHER_WIRE_VERSION, target, fromMs, served(stranger));
    }
    for (int claim = 1; claim <= PLAN_CLAIMS; claim++) {
      try (HostileSwitch again = new HostileSwitch(stolen, portOf(target))) {
        again.send(HostileSwitch.status().setPlanVersion(claim));
      }
    }
    try (HostileSwitch liar = new HostileSwitch(stolen, portOf(target))) {
      PlanUpdate plan = liar.wholePlan();
      long huge = 1L << 40;
      StatsMessage.Builder stats =
          StatsMessage.newBuilder().setRecords(huge).setPackets(huge).setBytes(huge << 10);
      stats.setFlows(huge).setAddressPairs(huge).setCountersNeeded(Integer.MAX_VALUE);
      claim(liar, stats.setSamplingRate(Integer.MAX_VALUE));
      note(Attack.Kind.FALSE_STATISTICS, target, fromMs, explain(CHEAP_QUERY));
      return PlanCodec.secrets(plan);
    }
  }

  /** The switch's new certificate allows sampling, so its claim of it must now be believed. */
  private void afterRevocation(Credentials stolen, HashSecrets known, Member target)
      throws IOException, InterruptedException {
    long fromMs = System.currentTimeMillis();
    long epoch = Epochs.at(fromMs + NEW_SECRET_MS) + 1;
    Thread.sleep(NEW_SECRET_MS);
    for (Member each : members) {
      try (HostileSwitch revoked = new HostileSwitch(stolen, portOf(each))) {
        note(Attack.Kind.REVOKED_KEY, each, fromMs, served(revoked));
      }
    }
    Credentials renewed = authority.issueSwitch(id, SAMPLING_RATE, keys);
    try (HostileSwitch sampled = new HostileSwitch(renewed, portOf(target))) {
      long secret = PlanCodec.secrets(sampled.wholePlan()).inForce(epoch).value();
      boolean stillInUse = known.schedule().stream().anyMatch(each -> each.value() == secret);
      note(Attack.Kind.STOLEN_SECRET, target, fromMs, JSON.objectNode().put("in_use", stillInUse));
      claim(sampled, StatsMessage.newBuilder().setSamplingRate(SAMPLING_RATE));
      note(Attack.Kind.QUERY_BEYOND_SAMPLES, target, fromMs, explain(QUERY_BEYOND_SAMPLES));
    } finally {
      revoke(renewed);
    }
  }

  /** Sends these statistics for the present epoch until admission must have read them. */
  private static void claim(HostileSwitch from, StatsMessage.Builder stats)
      throws IOException, InterruptedException {
    for (long endMs = System.currentTimeMillis() + STUDY_MS; System.currentTimeMillis() < endMs; ) {
      from.send(
          Upstream.newBuilder().setStats(stats.setEpoch(Epochs.at(System.currentTimeMillis()))));
      from.send(HostileSwitch.status());
      Thread.sleep(250);
    }
  }

  private ObjectNode explain(String query) {
    ObjectNode verdict = (ObjectNode) administrator.explain(QueryText.parse(query));
    return verdict.retain("verdict", "detail", "offer");
  }

  private void revoke(Credentials key) throws IOException {
    administrator.call(Revoking.request(authority, key));
  }

  private static ObjectNode served(HostileSwitch connection) throws IOException {
    return JSON.objectNode().put("served", connection.isServed());
  }

  private static InetSocketAddress portOf(Member member) {
    InetSocketAddress named = Addresses.hostAndPort(member.switchAddress());
    return new InetSocketAddress(named.getHostString(), named.getPort());
  }

  private void note(Attack.Kind kind, Member target, long fromMs, JsonNode outcome) {
    record.accept(new Attack(kind, target.name(), fromMs, System.currentTimeMillis(), outcome));
  }

  @Override
  public void close() {
    administrator.close();
  }
}
