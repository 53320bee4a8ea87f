package org.highwater.coordinator.api.signon;

import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.device.DeviceCode;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Postponed;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.RequestBody;
import org.highwater.coordinator.config.SignOnConfig;
import org.highwater.state.machine.TokenState;
import org.highwater.state.message.Command;
import org.highwater.state.message.Token;
import org.highwater.wire.config.Addresses;

/**
 * Gives a person whom the provider vouches for an ordinary token of their team, for some hours. No
 * later request needs the provider, which may well be out of reach during an attack.
 */
public final class SignOn {
  public static final String PATH = "/sign-on";

  /** Some providers' codes take 2 kB. */
  public static final int MAX_BYTES = 8_192;

  /** With their expiry, this bounds the state that one person can add. */
  private static final int MAX_TOKENS_A_PERSON = 100;

  private static final long POLL_MS = 20;

  /**
   * Anyone may begin a sign-on, so only this many may wait for the provider. Each holds a virtual
   * thread and a socket. It is half of the API's connections without a token.
   */
  private static final int MAX_WAITING = 1_024;

  /**
   * One stranger cannot take all those places, but a whole team behind one proxy can sign on in the
   * same second. Chosen by judgement.
   */
  private static final int MAX_WAITING_FROM_ONE_ADDRESS = 64;

  /** The address of each. */
  private final List<String> waiting = new ArrayList<>();

  private final Backend backend;

  private interface Step {
    Reply with(Provider provider) throws IOException, GeneralException;
  }

  public SignOn(Backend backend) {
    this.backend = backend;
  }

  public Reply isOffered(Call call) {
    return Reply.json(Json.object().put("offered", backend.config().api().signOn() != null));
  }

  public Reply beginInBrowser(Call call) {
    requireConfig();
    URI redirect = redirect(RequestBody.of(call, "redirect_uri"));
    State state = new State();
    CodeVerifier verifier = new CodeVerifier();
    return inBackground(
        call,
        provider ->
            Reply.json(
                Json.object()
                    .put("url", provider.authorizationUrl(redirect, state, verifier).toString())
                    .put("state", state.getValue())
                    .put("verifier", verifier.getValue())));
  }

  public Reply beginOnDevice(Call call) {
    return inBackground(
        call,
        provider -> {
          Provider.DeviceGrant grant = provider.authorizeDevice(backend.isUpgradedFromWire9());
          return Reply.json(
              Json.object()
                  .put("url", grant.url().toString())
                  .put("user_code", grant.userCode())
                  .put("device_code", grant.deviceCode())
                  .put("interval_seconds", grant.intervalSeconds()));
        });
  }

  public Reply finish(Call call) {
    requireConfig();
    RequestBody body =
        RequestBody.of(call, "code", "verifier", "redirect_uri", "device_code", "team");
    String team = body.json().path("team").asText("");
    // A code is good only once, so it is not spent while no token could be saved.
    backend.knownTimeMs();
    if (body.json().has("device_code")) {
      DeviceCode code =
          new DeviceCode(
              body.text(
                  "device_code", "the provider's code", text -> new DeviceCode(text).getValue()));
      return inBackground(call, provider -> pollDevice(provider, code, team, call));
    }
    AuthorizationCode code =
        new AuthorizationCode(
            body.text(
                "code", "the provider's code", text -> new AuthorizationCode(text).getValue()));
    CodeVerifier verifier =
        new CodeVerifier(
            body.text("verifier", "as it was given", text -> new CodeVerifier(text).getValue()));
    URI redirect = redirect(body);
    return inBackground(
        call, provider -> issue(provider.redeem(code, redirect, verifier), team, call));
  }

  private Reply pollDevice(Provider provider, DeviceCode code, String team, Call call)
      throws IOException, GeneralException {
    try {
      return provider
          .redeem(code)
          .map(person -> issue(person, team, call))
          .orElseGet(() -> Reply.json(Json.object()).withStatus(202));
    } catch (Provider.SlowDownException e) {
      return Reply.json(Json.object().put("slow_down", true)).withStatus(202);
    }
  }

  private Reply issue(Provider.Person person, String wanted, Call call) {
    SignOnConfig.Team team = teamOf(person, wanted);
    if (backend.state().tokens().all().stream()
            .filter(one -> one.getPersonId().equals(person.id()) && one.getRevokedAtMs() == 0)
            .count()
        >= MAX_TOKENS_A_PERSON) {
      throw new Problem(
          Problem.Kind.FORBIDDEN,
          person.name()
              + " holds "
              + MAX_TOKENS_A_PERSON
              + " tokens already, and must wait until one expires or is revoked");
    }
    String secret = Secrets.newToken();
    String hash = Secrets.sha256(secret);
    long nowMs = backend.knownTimeMs();
    Token token =
        Token.newBuilder()
            .setId(TokenState.idFor(hash))
            .setSha256(hash)
            .setPerson(person.name())
            .setPersonId(person.id())
            .setOwner(team.name())
            .setRole(team.role())
            .setMaxQueries(team.maxQueries())
            .setMaxShare(team.maxShare())
            .setCreatedAtMs(nowMs)
            .setExpiresAtMs(nowMs + requireConfig().life().toMillis())
            .build();
    Problem.unlessDone(
        backend.requestAnyway(call.withToken(token), Command.newBuilder().setSignOn(token)));
    return Reply.json(
            Json.object()
                .put("token", secret)
                .put("person", person.name())
                .put("owner", team.name())
                .put("expires_at_ms", token.getExpiresAtMs()))
        .withStatus(201);
  }

  private SignOnConfig.Team teamOf(Provider.Person person, String wanted) {
    List<SignOnConfig.Team> own =
        requireConfig().teams().stream()
            .filter(team -> person.groups().contains(team.group()))
            .toList();
    String why =
        own.isEmpty()
            ? " is in no team: the provider's claim \"%s\" has %s"
                .formatted(requireConfig().groupsClaim(), person.groups())
            : " is not in "
                + wanted
                + ", but in "
                + own.stream().map(SignOnConfig.Team::name).toList();
    return own.stream()
        .filter(team -> wanted.isEmpty() || team.name().equals(wanted))
        .findFirst()
        .orElseThrow(() -> new Problem(Problem.Kind.FORBIDDEN, person.name() + why));
  }

  /** All requests without a token share one thread, which a slow provider must not hold. */
  private Reply inBackground(Call call, Step step) {
    SignOnConfig config = requireConfig();
    if (!backend.isReady()) {
      throw backend.notReady();
    }
    if (!takePlace(call.address())) {
      throw new Problem(Problem.Kind.OVERLOADED, "too many sign-ons are waiting for the provider");
    }
    FutureTask<Reply> reply =
        new FutureTask<>(
            () -> {
              try {
                return step.with(new Provider(config));
              } catch (Problem problem) {
                return problem;
              } catch (IOException | GeneralException e) {
                return new Problem(
                    Problem.Kind.UNAVAILABLE,
                    "cannot use " + config.issuer() + ": " + e.getMessage());
              } finally {
                leavePlace(call.address());
              }
            });
    Thread.startVirtualThread(reply);
    return once(reply);
  }

  private synchronized boolean takePlace(String address) {
    return waiting.size() < MAX_WAITING
        && Collections.frequency(waiting, address) < MAX_WAITING_FROM_ONE_ADDRESS
        && waiting.add(address);
  }

  private synchronized void leavePlace(String address) {
    waiting.remove(address);
  }

  private static Reply once(FutureTask<Reply> reply) {
    return switch (reply.state()) {
      case RUNNING -> new Postponed(POLL_MS, () -> once(reply));
      case SUCCESS -> reply.resultNow();
      case FAILED, CANCELLED -> throw new IllegalStateException(reply.exceptionNow());
    };
  }

  private SignOnConfig requireConfig() {
    SignOnConfig config = backend.config().api().signOn();
    if (config == null) {
      throw new Problem(
          Problem.Kind.NOT_FOUND, "this coordinator has no api.oidc in its configuration");
    }
    return config;
  }

  private static URI redirect(RequestBody body) {
    return URI.create(
        body.text(
            "redirect_uri",
            "the console's URL",
            text -> {
              Addresses.baseUrl(text);
              return text;
            }));
  }
}
