package org.highwater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Stream;
import org.highwater.cli.admin.AuditCommand;
import org.highwater.cli.admin.BackupCommand;
import org.highwater.cli.admin.LoginCommand;
import org.highwater.cli.admin.MembersCommand;
import org.highwater.cli.admin.TokenCommand;
import org.highwater.cli.alert.AlertCommand;
import org.highwater.cli.cert.CertCommand;
import org.highwater.cli.cert.SetupCommand;
import org.highwater.cli.exit.CheckedOutput;
import org.highwater.cli.exit.ErrorLine;
import org.highwater.cli.fleet.DevicesCommand;
import org.highwater.cli.fleet.FleetCommand;
import org.highwater.cli.fleet.OverviewCommand;
import org.highwater.cli.fleet.StatusCommand;
import org.highwater.cli.fleet.UpgradeCommand;
import org.highwater.cli.incident.IncidentCommand;
import org.highwater.cli.mitigate.MitigateCommand;
import org.highwater.cli.names.ListsCommand;
import org.highwater.cli.node.CaptureCommand;
import org.highwater.cli.node.CoordinatorCommand;
import org.highwater.cli.node.SourceCommand;
import org.highwater.cli.node.SwitchCommand;
import org.highwater.cli.query.QueryCommand;
import org.highwater.cli.series.PercentileCommand;
import org.highwater.cli.series.SeriesCommand;
import org.highwater.wire.build.Build;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code highwater} command. Live, network-wide threshold queries over backbone traffic. */
@Command(
    name = "highwater",
    description = "Live, network-wide threshold queries over backbone traffic.",
    versionProvider = Highwater.Version.class,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT)
public final class Highwater {
  private static final List<Class<?>> COMMANDS =
      List.of(
          OverviewCommand.class,
          QueryCommand.class,
          SeriesCommand.class,
          PercentileCommand.class,
          AlertCommand.class,
          IncidentCommand.class,
          ListsCommand.class,
          MitigateCommand.class,
          DevicesCommand.class,
          StatusCommand.class,
          FleetCommand.class,
          UpgradeCommand.class,
          LoginCommand.class,
          TokenCommand.class,
          AuditCommand.class,
          MembersCommand.class,
          BackupCommand.class,
          SetupCommand.class,
          CoordinatorCommand.class,
          SwitchCommand.class,
          SourceCommand.class,
          CaptureCommand.class,
          CertCommand.class,
          CompletionCommand.class,
          CommandLine.HelpCommand.class);

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Highwater " + Build.version()};
    }
  }

  private Highwater() {}

  public static void main(String[] args) {
    System.exit(with(neededFor(args)).execute(args));
  }

  /**
   * Reading the options of every command takes a quarter of a second, so only the one that is named
   * is loaded. Help, completion and suggestions need them all.
   */
  private static List<Class<?>> neededFor(String[] args) {
    if (args.length > 0 && !args[0].equals("help") && !args[0].equals("completion")) {
      for (Class<?> command : COMMANDS) {
        if (command.getAnnotation(Command.class).name().equals(args[0])) {
          return List.of(command);
        }
      }
    }
    return COMMANDS;
  }

  /** Returns the operators' commands, and any further subcommands that the caller brings. */
  public static CommandLine commandLine(Object... furtherCommands) {
    return with(Stream.concat(COMMANDS.stream(), Stream.of(furtherCommands)).toList());
  }

  private static CommandLine with(List<?> subcommands) {
    CommandLine commands = new CommandLine(new Highwater());
    subcommands.forEach(commands::addSubcommand);
    ErrorLine errors = new ErrorLine();
    return commands
        .setOut(utf8(System.out))
        .setErr(utf8(System.err))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(parsed -> new CheckedOutput().execute(readable(parsed)))
        .setExecutionExceptionHandler(errors)
        .setParameterExceptionHandler(errors);
  }

  /** Whatever the locale, since JSON and the files that are read back are UTF-8. */
  private static PrintWriter utf8(OutputStream stream) {
    return new PrintWriter(new OutputStreamWriter(stream, UTF_8), true);
  }

  /** The JVM decodes arguments by the locale, and puts U+FFFD for a byte that it cannot read. */
  private static ParseResult readable(ParseResult parsed) {
    if (parsed.expandedArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
      throw new ParameterException(
          parsed.commandSpec().commandLine(),
          "an argument is not text in this locale: write it in UTF-8, and set LC_ALL=C.UTF-8");
    }
    return parsed;
  }
}
