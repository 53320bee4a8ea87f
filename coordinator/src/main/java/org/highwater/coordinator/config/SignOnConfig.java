package org.highwater.coordinator.config;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.highwater.coordinator.access.TokenTerms;
import org.highwater.state.message.Role;
import org.highwater.wire.config.Setting;
import org.jspecify.annotations.Nullable;

/**
 * Sign-on by OpenID Connect.
 *
 * @param clientSecretFile null for a public client
 * @param authority PEM certificates to check the provider's HTTPS against; null for the JDK's
 * @param teams a person who names no team gets the first that they are in
 */
public record SignOnConfig(
    URI issuer,
    String clientId,
    @Nullable Path clientSecretFile,
    @Nullable Path authority,
    String scope,
    String groupsClaim,
    Duration life,
    List<Team> teams) {

  /** The members of one group. They own queries together, under its name, and share its quota. */
  public record Team(String name, String group, Role role, int maxQueries, double maxShare) {}

  static SignOnConfig read(Setting oidc) {
    oidc.allowing(
        "issuer",
        "client_id",
        "client_secret_file",
        "authority",
        "scope",
        "groups_claim",
        "hours",
        "teams");
    URI issuer = oidc.get("issuer").parsed("a URL", URI::create);
    if (!issuer
        .toString()
        .matches("https://[^/]+.*|http://(localhost|127\\.0\\.0\\.1)(:[0-9]+)?(/.*)?")) {
      throw oidc.get("issuer").wrong("must begin with https://, unless it is on this host");
    }
    List<Team> teams = oidc.get("teams").items().stream().map(SignOnConfig::team).toList();
    if (teams.isEmpty()) {
      throw oidc.get("teams").wrong("name at least one");
    }
    return new SignOnConfig(
        issuer,
        oidc.get("client_id").text(),
        oidc.get("client_secret_file").or(null, Setting::readableFile),
        oidc.get("authority").or(null, Setting::readableFile),
        oidc.get("scope").or("profile email", Setting::text),
        oidc.get("groups_claim").or("groups", Setting::text),
        Duration.ofHours(oidc.get("hours").integer(12, 1)),
        teams);
  }

  private static Team team(Setting team) {
    team.allowing("name", "group", "role", "max_queries", "max_share");
    String name = team.get("name").text();
    if (!name.matches(TokenTerms.OWNER)) {
      throw team.get("name").wrong("expected up to 64 letters, digits and . @ + - _");
    }
    return new Team(
        name,
        team.get("group").or(name, Setting::text),
        TokenTerms.role(team.get("role").text())
            .orElseThrow(
                () -> team.get("role").wrong("expected viewer, operator or administrator")),
        team.get("max_queries").integer(TokenTerms.DEFAULT_MAX_QUERIES, 1),
        team.get("max_share").number(TokenTerms.DEFAULT_MAX_SHARE, 0));
  }
}
