package org.highwater.cli.query;

import picocli.CommandLine.Command;

/** The {@code query} command. Add, watch, edit and cancel standing queries. */
@Command(
    name = "query",
    description = "Add, watch, edit and cancel standing queries.",
    subcommands = {
      AddCommand.class,
      ExplainCommand.class,
      EditCommand.class,
      ListCommand.class,
      ShowCommand.class,
      WatchCommand.class,
      HistoryCommand.class,
      CancelCommand.class,
      ApplyCommand.class,
      ConvertCommand.class,
    })
public final class QueryCommand {}
