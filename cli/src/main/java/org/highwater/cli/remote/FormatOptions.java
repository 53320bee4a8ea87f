package org.highwater.cli.remote;

import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Output;
import picocli.CommandLine.Option;

/** Whether the output is for a person or a script. */
final class FormatOptions {
  @Option(names = "--json", description = "Print the API's JSON, a document a line.")
  boolean json;

  @Option(names = "--csv", description = "Print CSV, with exact numbers.")
  boolean csv;

  Output.Format format() {
    if (json && csv) {
      throw new CommandException(ExitCodes.MALFORMED, "give either --json or --csv");
    }
    return json ? Output.Format.JSON : csv ? Output.Format.CSV : Output.Format.TABLE;
  }
}
