package org.highwater.cli.alert;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Request;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code destination} command. Where alerts may be sent. */
@Command(
    name = "destination",
    description = "Where alerts may be sent. Only an administrator can change this.",
    subcommands = {
      DestinationCommand.Put.class,
      DestinationCommand.ListAll.class,
      DestinationCommand.Remove.class
    })
final class DestinationCommand {
  private static final String DESTINATIONS = "/v1/alerts/destinations";
  private static final Column NAME = Column.text("NAME", "name");

  static final class Target {
    @Option(
        names = "--webhook",
        required = true,
        paramLabel = "URL",
        description = "Gets JSON by POST.")
    String webhook;

    @Option(
        names = "--alertmanager",
        required = true,
        paramLabel = "URL",
        description = "Such as http://alertmanager:9093.")
    String alertmanager;

    @Option(
        names = "--blackhole",
        required = true,
        paramLabel = "URL",
        description = "Of 'highwater mitigate --action blackhole'.")
    String blackhole;

    @Option(
        names = "--flowspec",
        required = true,
        paramLabel = "URL",
        description = "Of 'highwater mitigate --action flowspec'.")
    String flowspec;

    Map.Entry<String, String> kindAndUrl() {
      if (webhook != null) {
        return Map.entry("webhook", webhook);
      } else if (alertmanager != null) {
        return Map.entry("alertmanager", alertmanager);
      }
      return blackhole != null
          ? Map.entry("blackhole", blackhole)
          : Map.entry("flowspec", flowspec);
    }
  }

  static final class Basic {
    @Option(
        names = "--basic-user",
        required = true,
        paramLabel = "NAME",
        description = "For Basic authentication, in place of a bearer token.")
    String user;

    @Option(
        names = "--basic-password-file",
        required = true,
        paramLabel = "FILE",
        description = "That user's password.")
    Path passwordFile;
  }

  @Command(name = "set", description = "Add a destination, or change one.")
  static final class Put extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "What alert rules call it.")
    String name;

    @ArgGroup(multiplicity = "1")
    Target target;

    @Option(
        names = "--bearer-token-file",
        paramLabel = "FILE",
        description = "A token that the destination wants with each request.")
    Path bearerTokenFile;

    @Option(
        names = "--destination-ca",
        paramLabel = "FILE",
        description = "Certificates in PEM form to check its HTTPS against, instead of the JDK's.")
    Path caFile;

    @Option(
        names = "--allow-plain-http",
        description =
            "Send its path and token or password over http:// beyond loopback, if a mesh or tunnel encrypts it.")
    boolean allowPlainHttp;

    @ArgGroup(exclusive = false)
    Basic basic;

    @Override
    protected int run(HighwaterClient client, Output output) throws IOException {
      ObjectNode body =
          object()
              .put("kind", target.kindAndUrl().getKey())
              .put("url", target.kindAndUrl().getValue());
      if (bearerTokenFile != null) {
        body.put("bearer_token", Files.readString(bearerTokenFile).strip());
      }
      if (basic != null) {
        body.put("basic_user", basic.user)
            .put("basic_password", Files.readString(basic.passwordFile).replaceFirst("\\R\\z", ""));
      }
      if (allowPlainHttp) {
        body.put("allow_plain_http", true);
      }
      if (caFile != null) {
        body.put("ca_certificates", Files.readString(caFile));
      }
      JsonNode reply = client.call(Request.put(DESTINATIONS + "/" + Request.escape(name), body));
      output.done(
          "Alerts can now be sent to "
              + name
              + (bearerTokenFile == null && basic == null ? ", without a bearer token." : "."),
          reply,
          NAME);
      return 0;
    }
  }

  @Command(
      name = "list",
      description = "List the destinations. Only an administrator sees their servers.")
  static final class ListAll extends RemoteCommand {
    @Override
    protected int run(HighwaterClient client, Output output) {
      JsonNode reply = client.call(Request.get(DESTINATIONS));
      output.table(
          reply,
          reply.path("destinations"),
          List.of(
              NAME,
              Column.text("KIND", "kind"),
              Column.text("URL", "url"),
              Column.yesOrNo("TOKEN", "has_bearer_token"),
              Column.yesOrNo("IN THE CLEAR", "secret_in_the_clear"),
              Column.yesOrNo("PASSWORD", "has_basic_password")));
      return 0;
    }
  }

  @Command(name = "remove", description = "Remove a destination that no rule uses.")
  static final class Remove extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "As 'alert destination list' shows it.")
    String name;

    @Override
    protected int run(HighwaterClient client, Output output) {
      return remove(client, output, DESTINATIONS, name, NAME);
    }
  }
}
