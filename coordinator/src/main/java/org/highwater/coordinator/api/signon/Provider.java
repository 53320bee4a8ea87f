package org.highwater.coordinator.api.signon;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientAuthentication;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationGrantError;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationRequest;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationSuccessResponse;
import com.nimbusds.oauth2.sdk.device.DeviceCode;
import com.nimbusds.oauth2.sdk.device.DeviceCodeGrant;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.alert.WebhookClient;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.config.SignOnConfig;
import org.jspecify.annotations.Nullable;

/**
 * Talks to an OpenID Connect provider, by the authorization code flow with PKCE (RFC 7636) and by
 * the device flow (RFC 8628). Every method blocks, and throws a {@link Problem} if it fails.
 * Nothing is kept between the steps of a sign-on, so each may come to another coordinator.
 */
final class Provider {
  /** Chosen, not measured. */
  private static final int TIMEOUT_MS = 5_000;

  private static final int MAX_KEYS_BYTES = 1 << 20;

  /** Who the provider says that someone is. */
  record Person(String name, List<String> groups) {}

  /** The person has yet to approve a device, which asks too often. */
  static final class SlowDownException extends GeneralException {
    private static final long serialVersionUID = 1;

    SlowDownException() {
      super("it asks for fewer requests");
    }
  }

  private final SignOnConfig config;
  private final ClientID client;
  private final Scope scope;
  private final @Nullable ClientAuthentication secret;
  private final @Nullable SSLSocketFactory tls;

  Provider(SignOnConfig config) throws IOException {
    this.config = config;
    client = new ClientID(config.clientId());
    scope = Scope.parse("openid " + config.scope());
    secret =
        config.clientSecretFile() == null
            ? null
            : new ClientSecretBasic(
                client, new Secret(Files.readString(config.clientSecretFile()).strip()));
    tls =
        config.authority() == null
            ? null
            : WebhookClient.trusting(Files.readString(config.authority())).getSocketFactory();
  }

  /** Where to send a browser. */
  URI authorizationUrl(URI redirect, State state, CodeVerifier verifier)
      throws IOException, GeneralException {
    return new AuthenticationRequest.Builder(ResponseType.CODE, scope, client, redirect)
        .endpointURI(discover().getAuthorizationEndpointURI())
        .state(state)
        .nonce(nonceOf(verifier))
        .codeChallenge(verifier, CodeChallengeMethod.S256)
        .build()
        .toURI();
  }

  Person redeem(AuthorizationCode code, URI redirect, CodeVerifier verifier)
      throws IOException, GeneralException {
    return redeem(new AuthorizationCodeGrant(code, redirect, verifier), nonceOf(verifier))
        .orElseThrow();
  }

  /** Empty while the person has yet to approve it. */
  Optional<Person> redeem(DeviceCode code) throws IOException, GeneralException {
    return redeem(new DeviceCodeGrant(code), null);
  }

  private Optional<Person> redeem(AuthorizationGrant grant, @Nullable Nonce nonce)
      throws IOException, GeneralException {
    OIDCProviderMetadata provider = discover();
    URI endpoint = provider.getTokenEndpointURI();
    TokenRequest.Builder request =
        secret == null
            ? new TokenRequest.Builder(endpoint, client, grant)
            : new TokenRequest.Builder(endpoint, secret, grant);
    TokenResponse response = OIDCTokenResponseParser.parse(send(request.build().toHTTPRequest()));
    if (!(response instanceof OIDCTokenResponse tokens)) {
      ErrorObject error = response.toErrorResponse().getErrorObject();
      if (error.equals(DeviceAuthorizationGrantError.AUTHORIZATION_PENDING)) {
        return Optional.empty();
      } else if (error.equals(DeviceAuthorizationGrantError.SLOW_DOWN)) {
        throw new SlowDownException();
      }
      throw refusal(error);
    }
    return Optional.of(personOf(validated(tokens.getOIDCTokens().getIDToken(), nonce, provider)));
  }

  DeviceAuthorizationSuccessResponse authorizeDevice() throws IOException, GeneralException {
    URI endpoint = discover().getDeviceAuthorizationEndpointURI();
    if (endpoint == null) {
      throw new Problem(Problem.Kind.CONFLICT, config.issuer() + " does not offer the device flow");
    }
    DeviceAuthorizationRequest.Builder request =
        secret == null
            ? new DeviceAuthorizationRequest.Builder(client)
            : new DeviceAuthorizationRequest.Builder(secret);
    DeviceAuthorizationResponse response =
        DeviceAuthorizationResponse.parse(
            send(request.endpointURI(endpoint).scope(scope).build().toHTTPRequest()));
    if (!response.indicatesSuccess()) {
      throw refusal(response.toErrorResponse().getErrorObject());
    }
    return response.toSuccessResponse();
  }

  private IDTokenClaimsSet validated(
      @Nullable JWT token, @Nullable Nonce nonce, OIDCProviderMetadata provider)
      throws IOException {
    if (!(token instanceof SignedJWT signed)
        || !JWSAlgorithm.Family.SIGNATURE.contains(signed.getHeader().getAlgorithm())) {
      throw new Problem(
          Problem.Kind.UNAUTHENTICATED,
          "the provider gave no ID token that is signed with its key");
    }
    try {
      IDTokenClaimsSet claims =
          new IDTokenValidator(
                  provider.getIssuer(),
                  client,
                  signed.getHeader().getAlgorithm(),
                  provider.getJWKSetURI().toURL(),
                  new DefaultResourceRetriever(TIMEOUT_MS, TIMEOUT_MS, MAX_KEYS_BYTES, true, tls))
              .validate(signed, nonce);
      // The library checks this only in a token with several audiences.
      Object party = claims.getClaim("azp");
      if (party != null && !party.equals(client.getValue())) {
        throw new BadJOSEException("it was issued to another client (azp)");
      }
      if (claims.getStringClaim("sub").isBlank()) {
        throw new BadJOSEException("it names nobody (sub)");
      }
      return claims;
    } catch (KeySourceException e) {
      throw new IOException(e.getMessage(), e);
    } catch (BadJOSEException | JOSEException e) {
      throw new Problem(
          Problem.Kind.UNAUTHENTICATED, "the provider's ID token is not valid: " + e.getMessage());
    }
  }

  private Person personOf(IDTokenClaimsSet claims) {
    String name =
        Stream.of("preferred_username", "email", "sub")
            .map(claims::getStringClaim)
            .filter(one -> one != null && !one.isBlank())
            .findFirst()
            .orElseThrow();
    Object groups = claims.getClaim(config.groupsClaim());
    return new Person(
        name.substring(0, Math.min(name.length(), 128)).replaceAll("\\p{C}", "?"),
        (groups instanceof List<?> list ? list.stream() : Stream.ofNullable(groups))
            .map(String::valueOf)
            .toList());
  }

  /**
   * For each sign-on anew, so that a coordinator starts without its provider, and follows its keys.
   */
  private OIDCProviderMetadata discover() throws IOException, GeneralException {
    return OIDCProviderMetadata.resolve(new Issuer(config.issuer()), null, this::configured, false);
  }

  private HTTPResponse send(HTTPRequest request) throws IOException {
    HTTPResponse response = configured(request).send();
    // Neither says anything about the person.
    if (response.getStatusCode() >= 500 || response.getStatusCode() == 429) {
      throw new IOException("it replied HTTP " + response.getStatusCode());
    }
    return response;
  }

  private HTTPRequest configured(HTTPRequest request) {
    request.setConnectTimeout(TIMEOUT_MS);
    request.setReadTimeout(TIMEOUT_MS);
    request.setFollowRedirects(false);
    request.setSSLSocketFactory(tls);
    return request;
  }

  /**
   * Binds the ID token to the browser that began the sign-on, even if the provider ignores PKCE.
   */
  private static Nonce nonceOf(CodeVerifier verifier) {
    return new Nonce(Secrets.sha256("nonce " + verifier.getValue()));
  }

  private static Problem refusal(ErrorObject error) {
    return new Problem(
        Problem.Kind.UNAUTHENTICATED,
        "the provider refused: "
            + Stream.of(
                    error.getDescription(), error.getCode(), "HTTP " + error.getHTTPStatusCode())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow());
  }
}
