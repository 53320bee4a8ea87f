package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Postponed;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.core.answer.DeviceSet;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.catalog.Member;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.revocation.Revocation;
import org.highwater.state.machine.ClusterState;
import org.highwater.state.machine.SecretRotation;
import org.highwater.state.message.Command;
import org.highwater.state.message.DeviceName;
import org.highwater.state.message.NameDevices;
import org.highwater.state.message.SavedMember;
import org.highwater.wire.config.Addresses;
import org.highwater.wire.tls.RevocationSignatures;
import org.highwater.wire.tls.Serials;

/** Changing which switches, coordinators and certificates belong. Each can be repeated safely. */
final class Membership {
  /**
   * Several times what a healthy cluster needs to change the secret, and half a client's patience.
   */
  private static final long NEW_SECRET_NANOS = 1_000_000_000;

  private static final long POLL_MS = 10;

  private final Backend backend;

  Membership(Backend backend) {
    this.backend = backend;
  }

  Reply enrol(Call call) {
    return after(call, Command.newBuilder().setEnrol(Devices.ids(call).toString()), this::enrolled);
  }

  Reply retire(Call call) {
    return onceSecretIsReplaced(
        after(call, Command.newBuilder().setRetire(Devices.ids(call).toString()), this::enrolled));
  }

  Reply nameDevices(Call call) {
    JsonNode names = RequestBody.of(call, "names").json().path("names");
    if (!names.isObject()) {
      throw Problem.malformed("names", "must be an object such as {\"7\": \"fra-edge-1\"}");
    }
    NameDevices.Builder command = NameDevices.newBuilder();
    for (var named : names.properties()) {
      String id = named.getKey();
      if (!id.matches("[0-9]{1,7}") || Integer.parseInt(id) >= DeviceSet.ID_LIMIT) {
        throw Problem.malformed("names", "must have switch ids as its fields");
      }
      JsonNode name = named.getValue();
      if (!name.isNull() && !(name.isTextual() && name.asText().matches(DeviceNames.NAME))) {
        throw Problem.malformed(
            "names." + id,
            "must be null, or up to 64 letters, digits and .:/_- with a letter among them");
      }
      command.addNames(
          DeviceName.newBuilder().setId(Integer.parseInt(id)).setName(name.asText("")));
    }
    return after(
        call,
        Command.newBuilder().setNameDevices(command),
        () -> Json.object().put("named", backend.state().deviceNames().size()));
  }

  Reply put(Call call) {
    RequestBody body =
        RequestBody.of(call, "log", "peer", "switches", "api", "voter", "aggregator");
    SavedMember.Builder member =
        SavedMember.newBuilder()
            .setName(name(call))
            .setLog(address(body, "log"))
            .setPeer(address(body, "peer"))
            .setSwitches(address(body, "switches"))
            .setApi(body.text("api", "a URL such as https://host:8400", Addresses::baseUrl))
            .setVoter(body.flag("voter", true));
    requireSameVoters(member.getName(), member.getVoter());
    member.setTakesNoReports(!body.flag("aggregator", aggregates(member.getName())));
    return after(call, Command.newBuilder().setPutMember(member), this::members);
  }

  /** True of a new member. A change of addresses alone changes no role. */
  private boolean aggregates(String name) {
    backend.catchUp();
    return backend.state().catalog().members().stream()
        .filter(member -> member.name().equals(name))
        .allMatch(Member::aggregator);
  }

  Reply remove(Call call) {
    requireSameVoters(name(call), false);
    String name = name(call);
    boolean isUnknown =
        backend.state().catalog().members().stream().anyMatch(one -> one.name().equals(name))
            && backend.state().certificatesOf(name).isEmpty();
    Command.Builder removal = Command.newBuilder().setRemoveMember(name);
    for (var offered : optionalField(call, "revocations").properties()) {
      removal.addSignedRevocations(
          verified(offered.getKey(), offered.getValue(), "revocations").line());
    }
    return onceSecretIsReplaced(
        after(
            call,
            removal,
            () -> isUnknown ? members().put("certificate_unknown", true) : members()));
  }

  Reply seal(Call call) {
    String cluster = backend.log().cluster().orElseThrow(backend::notReady);
    backend.change(call, Command.newBuilder().setSeal(cluster));
    backend.catchUpAnyway();
    return Reply.json(Json.object().put("cluster", cluster));
  }

  private void requireSameVoters(String name, boolean votes) {
    Set<String> seats = backend.log().voters();
    if (seats.isEmpty()) {
      throw backend.notReady();
    }
    if (seats.contains(name) != votes) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "the voters are fixed, as %s. Replace a machine under its old name, add a coordinator without a vote, or see \"Change the voters\" in the runbook"
              .formatted(String.join(", ", new TreeSet<>(seats))));
    }
  }

  Reply revoke(Call call) {
    Revocation signed =
        verified(call.pathParameter("serial"), optionalField(call, "signature"), "signature");
    backend.change(
        call,
        Command.newBuilder()
            .setRevokeCertificate(signed.hex())
            .addSignedRevocations(signed.line()));
    backend.catchUpAnyway();
    // It tells of this certificate alone, which is revoked for good, so every retry says the same.
    ObjectNode json = Json.object();
    json.putArray("serials").add(signed.hex());
    json.putArray("unsigned");
    json.putObject("needed_for_removal");
    return onceSecretIsReplaced(Reply.json(json));
  }

  private static JsonNode optionalField(Call call, String field) {
    return call.body().length == 0
        ? MissingNode.getInstance()
        : RequestBody.of(call, field).json().path(field);
  }

  private Revocation verified(String serial, JsonNode signature, String field) {
    String hex = serial.replace(":", "");
    if (!hex.matches("\\p{XDigit}{1,42}")) {
      throw Problem.malformed("serial", "must be a certificate's serial number, in hexadecimal");
    }
    String usual = Serials.parse(hex).toString(16);
    try {
      return Revocation.parseSigned(usual + " " + signature.asText())
          .filter(RevocationSignatures.verifier(backend.config().tls().authority()))
          .orElseThrow(
              () ->
                  Problem.malformed(
                      field,
                      "needs this cluster's authority's signature of \"highwater revoke %s\", in Base64. \"highwater cert revoke\" makes it with ca.key. To shut a switch out without that key, retire it"
                          .formatted(usual)));
    } catch (IOException e) {
      throw new Problem(Problem.Kind.UNAVAILABLE, "cannot read the authority's certificate: " + e);
    }
  }

  Reply revocations(Call call) {
    backend.catchUp();
    ClusterState state = backend.state();
    ObjectNode json = Json.object();
    ArrayNode serials = json.putArray("serials");
    state.catalog().revokedSerials().stream()
        .sorted()
        .forEach(one -> serials.add(one.toString(16)));
    ArrayNode unsigned = json.putArray("unsigned");
    state.unsignedRevocations().forEach(one -> unsigned.add(one.toString(16)));
    ObjectNode needed = json.putObject("needed_for_removal");
    for (Member member : state.catalog().members()) {
      if (!member.voter()) {
        state.certificatesOf(member.name()).forEach(needed.putArray(member.name())::add);
      }
    }
    return Reply.json(json);
  }

  static ObjectNode view(Member member) {
    return Json.object()
        .put("name", member.name())
        .put("site", member.site())
        .put("log", member.logAddress())
        .put("peer", member.peerAddress())
        .put("switches", member.switchAddress())
        .put("api", member.api())
        .put("voter", member.voter())
        .put("aggregator", member.aggregator());
  }

  private Reply after(Call call, Command.Builder command, Supplier<ObjectNode> reply) {
    backend.change(call, command);
    backend.catchUpAnyway();
    return Reply.json(backend.firstReply(call, command, reply));
  }

  /**
   * Holds a reply until the switches have the hash secret that follows a dismissal, so that they do
   * not go on with the old one through an outage after it. The dismissal holds anyway, so the wait
   * is brief.
   */
  private Reply onceSecretIsReplaced(Reply reply) {
    return onceSecretIsReplaced(reply, System.nanoTime());
  }

  private Reply onceSecretIsReplaced(Reply reply, long startNanos) {
    SecretRotation rotation = backend.state().queries().rotation;
    boolean replaced =
        !rotation.isExposed()
            && backend.fleet().delivered().planVersion() >= rotation.newestVersion();
    return replaced || System.nanoTime() - startNanos > NEW_SECRET_NANOS
        ? reply
        : new Postponed(POLL_MS, () -> onceSecretIsReplaced(reply, startNanos));
  }

  private ObjectNode enrolled() {
    return Json.object().put("enrolled", backend.state().catalog().enrolled().toString());
  }

  private ObjectNode members() {
    Catalog catalog = backend.state().catalog();
    ObjectNode json = Json.object();
    json.putArray("coordinators").addAll(catalog.members().stream().map(Membership::view).toList());
    return json;
  }

  private static String name(Call call) {
    String name = call.pathParameter("name");
    if (!name.matches("[\\w.-]{1,64}")) {
      throw Problem.malformed("name", "must be up to 64 letters, digits, dots and dashes");
    }
    return name;
  }

  private static String address(RequestBody body, String field) {
    return body.text(
        field,
        "host:port",
        text -> {
          Addresses.hostAndPort(text);
          return text;
        });
  }
}
