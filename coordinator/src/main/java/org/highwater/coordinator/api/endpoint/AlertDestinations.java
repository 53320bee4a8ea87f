package org.highwater.coordinator.api.endpoint;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.highwater.coordinator.access.DestinationSecrets;
import org.highwater.coordinator.alert.WebhookClient;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.state.alert.DestinationUrls;
import org.highwater.state.machine.AlertState;
import org.highwater.state.message.AlertDestination;
import org.highwater.state.message.Command;
import org.highwater.state.message.Role;

/** Where alerts may be sent, which only administrators set. */
final class AlertDestinations {
  /** Chosen, not measured: room for any usual URL or credential. */
  private static final int MAX_SETTING_CHARS = 4096;

  private static final List<Map.Entry<String, Function<AlertDestination, Object>>> SETTINGS =
      List.of(
          Map.entry("kind", AlertDestination::getKind),
          Map.entry("url", AlertDestination::getUrl),
          Map.entry("basic_user", AlertDestination::getBasicUser),
          Map.entry("credential", AlertDestination::getCredential),
          Map.entry("ca_certificates", AlertDestination::getCaCertificates));

  private final Backend backend;

  AlertDestinations(Backend backend) {
    this.backend = backend;
  }

  Reply list(Call call) {
    backend.catchUp();
    ObjectNode json = Json.object();
    ArrayNode list = json.putArray("destinations");
    backend.state().alerts().destinations().forEach(one -> list.add(view(one, call)));
    return Reply.json(json);
  }

  Reply put(Call call) {
    AlertDestination destination = asked(call);
    backend.change(
        call, Command.newBuilder().setPutDestination(backend.secrets().toSave(destination)));
    return Reply.json(view(destination, call));
  }

  /** Names the settings that a {@code PUT} would change, so that no secret has to be shown. */
  Reply explain(Call call) {
    AlertDestination next = asked(call);
    Optional<AlertDestination> saved =
        backend
            .state()
            .alerts()
            .destination(next.getName())
            .map(one -> backend.secrets().opened(one).orElse(one));
    ObjectNode json = Json.object().put("name", next.getName());
    ArrayNode changes = json.putArray("changes");
    for (var setting : SETTINGS) {
      if (saved
          .map(setting.getValue())
          .filter(was -> !was.equals(setting.getValue().apply(next)))
          .isPresent()) {
        changes.add(setting.getKey());
      }
    }
    return Reply.json(
        json.put("action", saved.isEmpty() ? "add" : changes.isEmpty() ? "keep" : "replace"));
  }

  private AlertDestination asked(Call call) {
    RequestBody body =
        RequestBody.of(
            call,
            "kind",
            "url",
            // Clients of earlier releases send this. It has no effect, since every URL is secret.
            "secret_url",
            "basic_user",
            "basic_password",
            "bearer_token",
            "keep_bearer_token",
            "ca_certificates",
            "allow_plain_http");
    AlertDestination.Builder destination =
        AlertDestination.newBuilder()
            .setName(name(call))
            .setKind(kind(body.text("kind")))
            .setUrl(
                body.text(
                    "url",
                    "an http:// or https:// URL without a user name, which goes in basic_user",
                    AlertDestinations::url));
    if (body.json().hasNonNull("bearer_token")) {
      if (!body.text("bearer_token").matches("[!-~]{1," + MAX_SETTING_CHARS + "}")) {
        throw Problem.malformed("bearer_token", "must be printable ASCII without spaces");
      }
      destination.setCredential(body.text("bearer_token"));
    }
    if (body.json().hasNonNull("basic_user") || body.json().hasNonNull("basic_password")) {
      setBasic(body, destination);
    }
    if (body.json().hasNonNull("ca_certificates")) {
      destination.setCaCertificates(
          body.text(
              "ca_certificates",
              "certificates in PEM form, without a key",
              AlertDestinations::certificates));
    }
    if (AlertState.announcesRoutes(destination.build())
        && !DestinationUrls.isPrivate(destination.getUrl())) {
      throw Problem.malformed(
          "url",
          "must be https:// beyond loopback, or the secret would cross the network in the clear");
    }
    backend.catchUp();
    if (destination.getUrl().contains(DestinationUrls.MASK)) {
      destination.setUrl(listedAs(destination).getUrl());
    }
    if (body.flag("keep_bearer_token", false) && destination.getCredential().isEmpty()) {
      toCarryOver(destination.getName()).ifPresent(before -> keepToken(before, destination));
    }
    if (DestinationUrls.exposesSecret(destination.build())
        && !body.flag("allow_plain_http", false)) {
      throw Problem.malformed(
          "url",
          "must be https:// beyond loopback, or its path and any token or password would cross the network in the clear. If a mesh or tunnel encrypts it, set allow_plain_http");
    }
    backend.routeRules().checkDestination(destination.build());
    return destination.build();
  }

  /** RFC 7617 allows no colon in the user's name, and no control character in either part. */
  private static void setBasic(RequestBody body, AlertDestination.Builder destination) {
    if (!destination.getCredential().isEmpty() || AlertState.announcesRoutes(destination.build())) {
      throw Problem.malformed(
          "basic_user", "is only for a webhook or Alertmanager that gets no bearer_token");
    }
    if (!body.text("basic_user").matches("[^:\\p{Cc}]{1," + MAX_SETTING_CHARS + "}")) {
      throw Problem.malformed("basic_user", "must be text without colons or control characters");
    }
    if (!body.text("basic_password").matches("\\P{Cc}{1," + MAX_SETTING_CHARS + "}")) {
      throw Problem.malformed("basic_password", "must be text without control characters");
    }
    destination.setBasicUser(body.text("basic_user")).setCredential(body.text("basic_password"));
  }

  /** The saved destination, for a request that keeps one of its secrets. */
  private Optional<AlertDestination> toCarryOver(String name) {
    return backend
        .state()
        .alerts()
        .destination(name)
        .map(
            saved ->
                backend
                    .secrets()
                    .opened(saved)
                    .orElseThrow(
                        () ->
                            new Problem(
                                Problem.Kind.UNAVAILABLE,
                                name + ": " + DestinationSecrets.LOCKED)));
  }

  /** The saved destination, for a request that repeats its URL as it is listed. */
  private AlertDestination listedAs(AlertDestination.Builder destination) {
    return toCarryOver(destination.getName())
        .filter(saved -> DestinationUrls.masked(saved.getUrl()).equals(destination.getUrl()))
        .orElseThrow(
            () ->
                Problem.malformed(
                    "url",
                    "has changed, so give its secret again in place of " + DestinationUrls.MASK));
  }

  /**
   * Nobody may see a bearer token or a password, so none follows its destination to another server.
   */
  private static void keepToken(AlertDestination before, AlertDestination.Builder destination) {
    boolean moves =
        !URI.create(before.getUrl())
            .resolve("/")
            .equals(URI.create(destination.getUrl()).resolve("/"));
    if (moves && !before.getCredential().isEmpty()) {
      throw Problem.malformed(
          before.getBasicUser().isEmpty() ? "bearer_token" : "basic_password",
          "is not carried to another server: give it again, or remove it");
    }
    destination.setBasicUser(before.getBasicUser()).setCredential(before.getCredential());
  }

  Reply remove(Call call) {
    backend.change(call, Command.newBuilder().setRemoveDestination(name(call)));
    return Reply.json(Json.object().put("name", name(call)));
  }

  /** No secret is ever shown, and a URL's server only to an administrator. */
  private static ObjectNode view(AlertDestination destination, Call call) {
    boolean isBasic = !destination.getBasicUser().isEmpty();
    ObjectNode json =
        Json.object()
            .put("name", destination.getName())
            .put("kind", Tokens.label(destination.getKind()))
            .put("has_bearer_token", !isBasic && !destination.getCredential().isEmpty())
            .put("has_basic_password", isBasic);
    if (call.token().getRole() != Role.ADMINISTRATOR) {
      return json;
    }
    json.put("url", DestinationUrls.masked(destination.getUrl()))
        .put("secret_in_the_clear", DestinationUrls.exposesSecret(destination));
    if (isBasic) {
      json.put("basic_user", destination.getBasicUser());
    }
    return destination.getCaCertificates().isEmpty()
        ? json
        : json.put("ca_certificates", destination.getCaCertificates());
  }

  private static String name(Call call) {
    String name = call.pathParameter("name");
    if (!name.matches("[\\w.-]{1,64}")) {
      throw Problem.malformed("name", "must be up to 64 letters, digits, dots and dashes");
    }
    return name;
  }

  private static AlertDestination.Kind kind(String text) {
    return switch (text) {
      case "webhook" -> AlertDestination.Kind.WEBHOOK;
      case "alertmanager" -> AlertDestination.Kind.ALERTMANAGER;
      case "blackhole" -> AlertDestination.Kind.BLACKHOLE;
      case "flowspec" -> AlertDestination.Kind.FLOWSPEC;
      default ->
          throw Problem.malformed("kind", "must be webhook, alertmanager, blackhole or flowspec");
    };
  }

  private static String certificates(String text) {
    if (text.contains("PRIVATE KEY")) {
      throw new IllegalArgumentException("a key");
    }
    WebhookClient.trusting(text);
    return text;
  }

  private static String url(String text) {
    URI url = URI.create(text);
    if (!text.matches("https?://.*")
        || text.length() > MAX_SETTING_CHARS
        || url.getHost() == null
        || url.getUserInfo() != null
        || url.getPort() > 65_535) {
      throw new IllegalArgumentException(text);
    }
    return text;
  }
}
