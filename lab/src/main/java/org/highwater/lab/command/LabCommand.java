package org.highwater.lab.command;

import org.highwater.lab.flood.FloodCommand;
import org.highwater.lab.timeline.TimelineCommand;
import picocli.CommandLine.Command;

/** The {@code lab} command. Start, break and measure test clusters. */
@Command(
    name = "lab",
    description = "Start, break and measure test clusters.",
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      CutCommand.class,
      HealCommand.class,
      FleetCommand.class,
      GenerateCommand.class,
      SflowCommand.class,
      ChaosCommand.class,
      FloodCommand.class,
      CheckCommand.class,
      SimCommand.class,
      StudyCommand.class,
      BenchCommand.class,
      TimelineCommand.class,
      TrainCommand.class,
      CompareCommand.class,
    })
public final class LabCommand {}
