package org.highwater.cli.mitigate;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.input.TextFiles;
import org.highwater.core.json.Prefixes;
import org.highwater.core.query.Prefix;
import org.highwater.core.route.RouteAction;
import org.highwater.wire.config.Addresses;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The {@code highwater mitigate} command: a destination of alerts that drives GoBGP. */
@Command(
    name = "mitigate",
    description = "Turn alerts into BGP blackhole routes or Flowspec rules, through GoBGP.",
    subcommands = {
      RouteCommands.ListAll.class,
      RouteCommands.Approve.class,
      RouteCommands.Withdraw.class
    })
public final class MitigateCommand implements Callable<Integer> {
  private static final JsonMapper JSON = new JsonMapper();

  /** This and the next were chosen by judgement. */
  private static final int MIN_TOKEN_CHARS = 16;

  private static final int EXPIRE_EVERY_MS = 1_000;

  @Option(names = "--action", description = "blackhole or flowspec.")
  RouteAction action;

  @Option(
      names = "--allow",
      paramLabel = "FILE",
      description = "The prefixes inside which traffic may be dropped, one a line.")
  Path allowedFile;

  @Option(
      names = "--owner",
      paramLabel = "NAME",
      description = "Only this operator's alert rules are obeyed.")
  String owner;

  @Option(
      names = "--bearer-token-file",
      paramLabel = "FILE",
      description = "The secret that coordinators must send, as set for the destination.")
  Path tokenFile;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where coordinators reach it.")
  String listen = "127.0.0.1:8470";

  @Option(
      names = "--certificate",
      paramLabel = "FILE",
      description = "A PEM chain for HTTPS, which any address but loopback needs.")
  Path certificate;

  @Option(names = "--key", paramLabel = "FILE", description = "The certificate's key, in PEM form.")
  Path key;

  @Option(names = "--gobgp", paramLabel = "HOST:PORT", description = "gobgpd's API.")
  String gobgp = "127.0.0.1:50051";

  @Option(names = "--max-routes", paramLabel = "N", description = "Further alerts are only logged.")
  int mostRoutes = 20;

  @Option(
      names = "--shortest-v4",
      paramLabel = "LENGTH",
      description = "No wider prefix is dropped.")
  int shortestV4 = 32;

  @Option(names = "--shortest-v6", paramLabel = "LENGTH", description = "The same for IPv6.")
  int shortestV6 = 128;

  @Option(names = "--next-hop-v4", paramLabel = "ADDRESS", description = "Of a blackhole route.")
  String nextHopV4 = "192.0.2.1";

  @Option(names = "--next-hop-v6", paramLabel = "ADDRESS", description = "The same for IPv6.")
  String nextHopV6 = "100::1";

  @Option(
      names = "--community",
      split = ",",
      paramLabel = "COMMUNITY",
      description = "By default no-export, and for a blackhole route also 65535:666.")
  List<String> communities;

  // On, attacks are dropped. It is off because a wrong rule or list of prefixes then causes an
  // outage. Turn it on once a dry run has logged the routes that you expect. See
  // journal/routes-match-the-query.md.
  @Option(names = "--announce", description = "Announce routes, so that routers drop traffic.")
  boolean announce;

  // On, a person sees each route before it drops anything. It is off because an attack then gets
  // through until somebody is awake. Turn it on for the first weeks. See
  // journal/deciding-on-routes.md.
  @Option(
      names = "--await-approval",
      description = "Announce a route only after 'mitigate approve'.")
  boolean awaitsApproval;

  @Option(
      names = "--rate-limit-mbps",
      paramLabel = "N",
      description =
          "With flowspec: let this much through at each router, and discard only the rest.")
  Double rateLimitMbps;

  @Option(names = "--dry-run", description = "Only log what would be announced.")
  boolean dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress named = Addresses.hostAndPort(listen);
    InetSocketAddress address = Addresses.resolve(named.getHostString(), named.getPort());
    requireSafeOptions(address);
    String token = Files.readString(tokenFile).strip();
    if (token.length() < MIN_TOKEN_CHARS) {
      throw new CommandException(
          ExitCode.USAGE, tokenFile + " needs " + MIN_TOKEN_CHARS + " characters or more");
    }
    OwnRoutes routes =
        new OwnRoutes(
            new GoBgp(Addresses.hostAndPort(gobgp)),
            action,
            OwnRoutes.markOf(owner, address.getPort()),
            attributes()::of);
    RouteLeases leases =
        new RouteLeases(policy(), mostRoutes, announce ? routes : Speaker.SILENT, this::log);

    // Bound first, so that a second copy fails before it withdraws the routes of the first.
    AlertPort server =
        new AlertPort(address, tls(), token, body -> accept(body, leases), () -> standing(leases));
    if (announce) {
      // GoBGP keeps a route until it is withdrawn, so none may outlast a run, however that ends.
      routes.withdrawAll();
      ExitWatcher.start(routes, address);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(server, leases)));
    }
    server.start();
    log("listening on " + listen + " for the alerts of " + owner);
    while (true) {
      Thread.sleep(EXPIRE_EVERY_MS);
      expire(leases, Instant.now());
    }
  }

  /** Names every option to change at once, so that one more start is enough. */
  private void requireSafeOptions(InetSocketAddress address) {
    List<String> changes = new ArrayList<>(attributes().mistakes());
    if (action == null || allowedFile == null || owner == null || tokenFile == null) {
      changes.add("give all of --action, --allow, --owner and --bearer-token-file");
    }
    if (rateLimitMbps != null && (action != RouteAction.FLOWSPEC || bytesPerSecond() <= 0)) {
      changes.add(
          "give --rate-limit-mbps a positive number and --action flowspec, or leave it out");
    }
    if (announce == dryRun) {
      changes.add(
          announce
              ? "give --announce or --dry-run, not both"
              : "add --announce to drop traffic, or --dry-run to only log what would be dropped");
    }
    if ((certificate == null) != (key == null)) {
      changes.add("give --certificate and --key together");
    } else if (certificate == null && !address.getAddress().isLoopbackAddress()) {
      changes.add(
          "add --certificate FILE --key FILE, or the secret would cross the network in the clear");
    }
    if (!changes.isEmpty()) {
      throw new CommandException(ExitCode.USAGE, String.join("; ", changes));
    }
  }

  private @Nullable KeyCertOptions tls() {
    return certificate == null
        ? null
        : new PemKeyCertOptions().setCertPath(certificate.toString()).setKeyPath(key.toString());
  }

  private RoutePolicy policy() throws IOException {
    List<Prefix> allowed =
        TextFiles.read(allowedFile)
            .lines()
            .map(line -> line.replaceFirst("#.*", "").strip())
            .filter(line -> !line.isEmpty())
            .map(
                line ->
                    Prefixes.parse(line)
                        .orElseThrow(
                            () ->
                                new CommandException(
                                    ExitCode.USAGE,
                                    allowedFile + ": '" + line + "' is not a prefix")))
            .toList();
    return new RoutePolicy(
        action, owner, allowed, shortestV4, shortestV6, bytesPerSecond(), awaitsApproval);
  }

  private long bytesPerSecond() {
    return rateLimitMbps == null ? 0 : Math.round(rateLimitMbps * 1e6 / Byte.SIZE);
  }

  private RouteAttributes attributes() {
    List<String> usual =
        action == RouteAction.BLACKHOLE ? List.of("65535:666", "no-export") : List.of("no-export");
    return new RouteAttributes(
        action, communities == null ? usual : communities, nextHopV4, nextHopV6);
  }

  private void stop(AlertPort server, RouteLeases leases) {
    server.close();
    expire(leases, Instant.MAX);
  }

  private void expire(RouteLeases leases, Instant now) {
    try {
      leases.expire(now);
    } catch (IOException e) {
      log("could not withdraw a route: " + e.getMessage());
    }
  }

  private AlertPort.Reply accept(byte[] body, RouteLeases leases) {
    try {
      return new AlertPort.Reply(200, leases.accept(JSON.readTree(body), Instant.now()));
    } catch (JacksonException | DateTimeParseException e) {
      log("could not read a request: " + e.getMessage());
      return new AlertPort.Reply(400);
    } catch (IOException e) {
      log(e.getMessage());
      return new AlertPort.Reply(502);
    }
  }

  /** A failure is not logged, since the question comes every two seconds. */
  private static AlertPort.Reply standing(RouteLeases leases) {
    try {
      return new AlertPort.Reply(200, Map.of("routes", leases.standing()));
    } catch (IOException e) {
      return new AlertPort.Reply(502);
    }
  }

  private void log(@Nullable String line) {
    System.out.println(
        Instant.now().truncatedTo(ChronoUnit.SECONDS)
            + (dryRun ? " (dry run) " : " ")
            + String.valueOf(line).replaceAll("\\p{Cc}", "?"));
  }
}
