package org.highwater.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.Callable;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.client.HighwaterClient;
import org.highwater.client.HighwaterException;
import org.highwater.client.ProblemException;
import org.highwater.client.Request;
import org.highwater.client.UnavailableException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that works through the API. Results go to standard output, and all else to error. */
public abstract class RemoteCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @ArgGroup(validate = false, heading = "%nOutput:%n", order = 100)
  FormatOptions format = new FormatOptions();

  @ArgGroup(validate = false, heading = "%nConnection:%n", order = 101)
  ConnectionOptions connection = new ConnectionOptions();

  /** Returns the exit code. */
  protected abstract int run(HighwaterClient client, Output output) throws IOException;

  @Override
  public final Integer call() throws IOException {
    Output output =
        new Output(format.format(), spec.commandLine().getOut(), spec.commandLine().getErr());
    try (HighwaterClient client = HighwaterClient.connect(connection.settings(environment()))) {
      int exitCode = run(client, output);
      client.terminate();
      return exitCode;
    } catch (HighwaterException e) {
      if (e instanceof ProblemException problem && output.isJson()) {
        output.json(problem.problem());
      }
      throw new CommandException(ExitCodes.of(e), e.getMessage());
    }
  }

  protected Map<String, String> environment() {
    return System.getenv();
  }

  /** Deletes one named member of a collection of the API, and says so. Returns the exit code. */
  protected static int remove(
      HighwaterClient client, Output output, String collection, String name, Column shown) {
    output.done(
        "Removed " + name + ".",
        client.call(Request.delete(collection + "/" + Request.escape(name))),
        shown);
    return 0;
  }

  /** A coordinator that is cut off still replies, but knows less than one that is in touch. */
  protected static JsonNode bestView(HighwaterClient client) {
    Request request = Request.get("/v1/status");
    JsonNode first = client.call(request);
    if (!first.path("ready").asBoolean()) {
      for (URI coordinator : client.settings().coordinators()) {
        try {
          JsonNode other = client.sendTo(coordinator, request).json();
          if (other.path("ready").asBoolean()) {
            return other;
          }
        } catch (UnavailableException e) {
          // The view that is returned lists it as unreachable.
        }
      }
    }
    return first;
  }

  protected static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }
}
