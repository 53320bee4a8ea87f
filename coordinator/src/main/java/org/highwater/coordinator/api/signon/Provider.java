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
import com.nimbusds.oauth2.sdk.auth.ClientAuthenticationMethod;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.ClientSecretPost;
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
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.token.AccessToken;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.UserInfoResponse;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.UserInfo;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.highwater.coordinator.access.Secrets;
import org.highwater.coordinator.alert.WebhookClient;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.config.SignOnConfig;
import org.jspecify.annotations.Nullable;

/**
 * Talks to an OpenID Connect provider, by the authorization code flow and by the device flow (RFC
 * 8628), both with PKCE (RFC 7636). Every method blocks, and throws a {@link Problem} if it fails.
 * Nothing is kept between the steps of a sign-on, so each may come to another coordinator.
 */
final class Provider {
  /** Chosen, not measured. */
  private static final int TIMEOUT_MS = 5_000;

  private static final int MAX_KEYS_BYTES = 1 << 20;

  private static final Pattern WITH_VERIFIER = Pattern.compile("pkce\\.([\\w-]{43})\\.(\\S.*)");

  /** OpenID Connect Core, section 2. */
  private static final int MAX_SUBJECT_CHARS = 255;

  /**
   * Who the provider says that someone is.
   *
   * @param id the issuer, a space and the subject, which alone identify a person (Core, 5.7)
   * @param name only to be shown, since it may change and others may have it too
   */
  record Person(String id, String name, List<String> groups) {}

  /**
   * The first step of the device flow.
   *
   * @param deviceCode the provider's, after the verifier, so that a client carries both as one
   */
  record DeviceGrant(URI url, String userCode, String deviceCode, long intervalSeconds) {}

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
  private final @Nullable Secret secret;
  private final @Nullable SSLSocketFactory tls;

  Provider(SignOnConfig config) throws IOException {
    this.config = config;
    client = new ClientID(config.clientId());
    scope = Scope.parse("openid " + config.scope());
    secret =
        config.clientSecretFile() == null
            ? null
            : new Secret(Files.readString(config.clientSecretFile()).strip());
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
    return redeem(new AuthorizationCodeGrant(code, redirect, verifier), nonceOf(verifier), null)
        .orElseThrow();
  }

  /** Empty while the person has yet to approve it. */
  Optional<Person> redeem(DeviceCode code) throws IOException, GeneralException {
    Matcher parts = WITH_VERIFIER.matcher(code.getValue());
    return parts.matches()
        ? redeem(new DeviceCodeGrant(new DeviceCode(parts.group(2))), null, parts.group(1))
        : redeem(new DeviceCodeGrant(code), null, null);
  }

  private Optional<Person> redeem(
      AuthorizationGrant grant, @Nullable Nonce nonce, @Nullable String deviceVerifier)
      throws IOException, GeneralException {
    OIDCProviderMetadata provider = discover();
    URI endpoint = provider.getTokenEndpointURI();
    TokenRequest.Builder request =
        authenticationAt(provider)
            .map(proof -> new TokenRequest.Builder(endpoint, proof, grant))
            .orElseGet(() -> new TokenRequest.Builder(endpoint, client, grant));
    if (deviceVerifier != null) {
      request.customParameter("code_verifier", deviceVerifier);
    }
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
    IDTokenClaimsSet claims = validated(tokens.getOIDCTokens().getIDToken(), nonce, provider);
    return Optional.of(
        personOf(claims, userInfo(provider, claims, tokens.getTokens().getAccessToken())));
  }

  /** Empty for a public client. A provider that lists no methods takes Basic (Discovery, 3). */
  private Optional<ClientAuthentication> authenticationAt(OIDCProviderMetadata provider) {
    if (secret == null) {
      return Optional.empty();
    }
    List<ClientAuthenticationMethod> listed = provider.getTokenEndpointAuthMethods();
    if (listed == null
        || listed.isEmpty()
        || listed.contains(ClientAuthenticationMethod.CLIENT_SECRET_BASIC)) {
      return Optional.of(new ClientSecretBasic(client, secret));
    } else if (listed.contains(ClientAuthenticationMethod.CLIENT_SECRET_POST)) {
      return Optional.of(new ClientSecretPost(client, secret));
    }
    throw new Problem(
        Problem.Kind.CONFLICT,
        "%s takes neither client_secret_basic nor client_secret_post, but only %s"
            .formatted(config.issuer(), listed));
  }

  /**
   * A provider may give a scope's claims only here (Core, 5.4). It is not asked if the ID token has
   * a name and the groups, so a sign-on depends on no more than it needs.
   */
  private ClaimsSet userInfo(
      OIDCProviderMetadata provider, IDTokenClaimsSet claims, AccessToken access)
      throws IOException, GeneralException {
    URI endpoint = provider.getUserInfoEndpointURI();
    boolean hasGroups = claims.getClaim(config.groupsClaim()) != null;
    if (endpoint == null || (hasGroups && nameIn(claims).isPresent())) {
      return new ClaimsSet();
    }
    try {
      return askUserInfo(new UserInfoRequest(endpoint, access), claims);
    } catch (IOException | GeneralException | Problem failure) {
      // Only the name is lacking, and the subject can stand for it.
      if (hasGroups) {
        return new ClaimsSet();
      }
      throw failure;
    }
  }

  private UserInfo askUserInfo(UserInfoRequest request, IDTokenClaimsSet claims)
      throws IOException, GeneralException {
    UserInfoResponse response = UserInfoResponse.parse(send(request.toHTTPRequest()));
    if (!response.indicatesSuccess()) {
      throw refusal(response.toErrorResponse().getErrorObject());
    }
    UserInfo info = response.toSuccessResponse().getUserInfo();
    if (info == null || !info.getSubject().equals(claims.getSubject())) {
      throw new Problem(
          Problem.Kind.UNAUTHENTICATED,
          "the provider's UserInfo is not plain JSON about the subject of its ID token");
    }
    return info;
  }

  /**
   * @param withPkce false while a coordinator of an earlier release may get the next step
   */
  DeviceGrant authorizeDevice(boolean withPkce) throws IOException, GeneralException {
    OIDCProviderMetadata provider = discover();
    URI endpoint = provider.getDeviceAuthorizationEndpointURI();
    if (endpoint == null) {
      throw new Problem(Problem.Kind.CONFLICT, config.issuer() + " does not offer the device flow");
    }
    DeviceAuthorizationRequest.Builder request =
        authenticationAt(provider)
            .map(proof -> new DeviceAuthorizationRequest.Builder(proof))
            .orElseGet(() -> new DeviceAuthorizationRequest.Builder(client));
    CodeVerifier verifier = new CodeVerifier();
    if (withPkce) {
      request
          .customParameter(
              "code_challenge",
              CodeChallenge.compute(CodeChallengeMethod.S256, verifier).getValue())
          .customParameter("code_challenge_method", CodeChallengeMethod.S256.getValue());
    }
    DeviceAuthorizationResponse response =
        DeviceAuthorizationResponse.parse(
            send(request.endpointURI(endpoint).scope(scope).build().toHTTPRequest()));
    if (!response.indicatesSuccess()) {
      throw refusal(response.toErrorResponse().getErrorObject());
    }
    DeviceAuthorizationSuccessResponse grant = response.toSuccessResponse();
    return new DeviceGrant(
        Objects.requireNonNullElse(grant.getVerificationURIComplete(), grant.getVerificationURI()),
        grant.getUserCode().getValue(),
        (withPkce ? "pkce." + verifier.getValue() + "." : "") + grant.getDeviceCode().getValue(),
        grant.getInterval());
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
      String subject = claims.getStringClaim("sub");
      if (subject.isBlank() || subject.length() > MAX_SUBJECT_CHARS) {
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

  /** The ID token's claims come first, since it is signed. */
  private Person personOf(IDTokenClaimsSet claims, ClaimsSet userInfo) {
    String subject = claims.getSubject().getValue();
    String name = nameIn(claims).or(() -> nameIn(userInfo)).orElse(subject);
    Object groups =
        Optional.ofNullable(claims.getClaim(config.groupsClaim()))
            .orElse(userInfo.getClaim(config.groupsClaim()));
    return new Person(
        config.issuer() + " " + subject,
        name.substring(0, Math.min(name.length(), 128)).replaceAll("\\p{C}", "?"),
        (groups instanceof List<?> list ? list.stream() : Stream.ofNullable(groups))
            .map(String::valueOf)
            .toList());
  }

  private static Optional<String> nameIn(ClaimsSet claims) {
    return Stream.of("preferred_username", "email")
        .map(claims::getStringClaim)
        .filter(one -> one != null && !one.isBlank())
        .findFirst();
  }

  /**
   * For each sign-on anew, so that a coordinator starts without its provider, and follows its keys.
   */
  private OIDCProviderMetadata discover() throws IOException, GeneralException {
    return OIDCProviderMetadata.resolve(new Issuer(config.issuer()), null, this::configured, false);
  }

  private HTTPResponse send(HTTPRequest request) throws IOException {
    HTTPResponse response = configured(request).send();
    // Neither says anything about the person. But some providers say slow_down with a 429.
    if (response.getStatusCode() >= 500
        || (response.getStatusCode() == 429
            && !DeviceAuthorizationGrantError.SLOW_DOWN.equals(ErrorObject.parse(response)))) {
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
