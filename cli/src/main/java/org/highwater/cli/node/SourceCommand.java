package org.highwater.cli.node;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.remote.Durations;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.core.time.Clock;
import org.highwater.traffic.survey.ExportSurvey;
import org.highwater.traffic.survey.SourceAdvice;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that help to set up a switch's source of traffic. */
@Command(
    name = "source",
    description = "Set up a switch's source of traffic.",
    subcommands = SourceCommand.Check.class)
public final class SourceCommand {
  @Command(
      name = "check",
      description = {
        "Watch routers' exports, and print a switch's source for each, with what to change.",
        "Run it in place of the switch. It exits with 7 if anything needs a change."
      })
  static final class Check implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Parameters(
        paramLabel = "FROM",
        description = "Where to listen: ipfix://, netflow:// or sflow://, and then host:port.")
    String from;

    @Option(
        names = "--for",
        paramLabel = "DURATION",
        defaultValue = "130s",
        converter = Durations.class,
        description =
            "How long to watch: at least twice the time between the router's templates. Default: ${DEFAULT-VALUE}.")
    Duration duration;

    @Override
    public Integer call() {
      ExportSurvey survey = watch();
      List<SourceAdvice> routers = survey.advice();
      if (routers.isEmpty()) {
        throw new CommandException(
            "nothing arrived at " + from + "; check the router's destination and any firewall");
      }
      PrintWriter out = spec.commandLine().getOut();
      out.print(routers.stream().map(SourceAdvice::yaml).collect(joining("---\n")));
      out.flush();
      if (survey.leftOut().isPresent()) {
        spec.commandLine()
            .getErr()
            .printf(
                "Only the first %d routers were checked. Check the others, such as %s, on another port%n",
                routers.size(), survey.leftOut().get().getHostAddress());
        return ExitCodes.ATTENTION;
      }
      return routers.stream().anyMatch(SourceAdvice::needsChanges) ? ExitCodes.ATTENTION : 0;
    }

    private ExportSurvey watch() {
      try {
        ExportSurvey survey = new ExportSurvey(from);
        spec.commandLine().getErr().printf("Watching %s for %d s%n", from, duration.toSeconds());
        survey.listen(duration, Clock.SYSTEM);
        return survey;
      } catch (IllegalArgumentException e) {
        throw new ParameterException(spec.commandLine(), e.getMessage(), e);
      } catch (IOException e) {
        throw new CommandException("cannot listen on " + from + ": " + e.getMessage());
      }
    }
  }
}
