package org.highwater.lab;

import org.highwater.cli.Highwater;
import org.highwater.lab.command.LabCommand;
import org.highwater.lab.demo.DemoCommand;

/** The {@code highwater} command of a checkout: the operators' commands, the demo and the lab. */
public final class LabMain {
  private LabMain() {}

  public static void main(String[] args) {
    System.exit(Highwater.commandLine(new DemoCommand(), new LabCommand()).execute(args));
  }
}
