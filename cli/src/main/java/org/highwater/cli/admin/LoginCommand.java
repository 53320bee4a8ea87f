package org.highwater.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.HighwaterException;
import org.highwater.client.ProblemException;
import org.highwater.client.Reply;
import org.highwater.client.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code login} command. */
@Command(
    name = "login",
    description = "Sign on with your organisation's account, in any browser, and print a token.",
    footerHeading = "%nExample:%n",
    footer = "  export HIGHWATER_TOKEN=$$(highwater login)")
public final class LoginCommand extends RemoteCommand {
  /** RFC 8628, section 3.5. */
  private static final Duration SLOW_DOWN_BY = Duration.ofSeconds(5);

  /** In a row, beyond one for each coordinator. They take about a minute. Chosen by judgement. */
  private static final int SPARE_FAILURES = 2;

  @Option(names = "--team", paramLabel = "NAME", description = "Which of your teams to act for.")
  String team;

  /** A client needs a token, which these requests do not look at. */
  @Override
  protected Map<String, String> environment() {
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.put("HIGHWATER_TOKEN", "none");
    return variables;
  }

  @Override
  protected int run(HighwaterClient hasty, Output output) throws IOException {
    // A code is good only once, so a slow provider's reply must not be given up and asked for
    // again.
    try (HighwaterClient client =
        HighwaterClient.connect(hasty.settings().withAttemptTimeout(Duration.ofSeconds(12)))) {
      JsonNode reply = signOn(client, output);
      output.note(
          "%s acts for %s until %s."
              .formatted(
                  reply.path("person").asText(),
                  reply.path("owner").asText(),
                  Figures.time(reply.path("expires_at_ms").asLong())));
      output.done(reply.path("token").asText(), reply, Column.text("TOKEN", "token"));
      return 0;
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  /**
   * The provider ends the wait, when the code expires or the person declines. Every poll reaches
   * it, so one that fails is repeated only after a longer interval, and at the next coordinator.
   */
  private JsonNode signOn(HighwaterClient client, Output output) throws InterruptedException {
    Reply begun = client.send(Request.post("/sign-on/device", object())).orThrow();
    JsonNode grant = begun.json();
    output.note(
        "Open "
            + grant.path("url").asText()
            + " and confirm the code "
            + grant.path("user_code").asText()
            + ".");
    JsonNode body =
        object().put("device_code", grant.path("device_code").asText()).put("team", team);
    Duration interval = Duration.ofSeconds(Math.max(1, grant.path("interval_seconds").asLong()));
    List<URI> coordinators = client.settings().coordinators();
    int asked = coordinators.indexOf(begun.coordinator());
    int failures = 0;
    while (true) {
      Thread.sleep(interval);
      try {
        JsonNode reply =
            client.sendTo(coordinators.get(asked), Request.post("/sign-on", body)).orThrow().json();
        if (reply.has("token")) {
          return reply;
        }
        failures = 0;
        if (reply.path("slow_down").asBoolean()) {
          interval = interval.plus(SLOW_DOWN_BY);
        }
      } catch (HighwaterException e) {
        if ((e instanceof ProblemException problem && problem.status() < 500)
            || ++failures > coordinators.size() + SPARE_FAILURES) {
          throw e;
        }
        asked = (asked + 1) % coordinators.size();
        interval = interval.plus(SLOW_DOWN_BY);
      }
    }
  }
}
