package org.highwater.cli.query;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.highwater.core.json.DeviceNames;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.QueryRequest;
import org.highwater.language.QueryText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code convert} command. Check a query and print it as text or JSON. */
@Command(
    name = "convert",
    description = "Check a query and print it as text or JSON. Needs no cluster.")
final class ConvertCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin QueryArgument argument;

  @Option(names = "--json", description = "Print JSON rather than text.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    QueryRequest query = argument.read(DeviceNames.NONE);
    spec.commandLine().getOut().println(json ? QueryJson.write(query) : QueryText.print(query));
    return 0;
  }
}
