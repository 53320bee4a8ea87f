package org.highwater.cli.node;

import java.io.Console;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.highwater.cli.exit.CommandException;
import org.highwater.core.plan.Budgets;
import org.highwater.core.time.Clock;
import org.highwater.traffic.capture.Capture;
import org.highwater.traffic.capture.PcapngWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code highwater capture}: the switch's own capture, for a switch that cannot reach the card. */
@Command(
    name = "capture",
    description = {
      "Write the packets that enter network cards to standard output, as pcapng with directions and drops.",
      "Pipe it into a switch that runs on another host, or without the right to capture."
    })
public final class CaptureCommand implements Callable<Integer> {
  /** Far less than the rings hold of any link that one reader can keep up with. */
  private static final int IDLE_MS = 5;

  @Parameters(arity = "1..*", split = ",", paramLabel = "CARD", description = "Such as eth1.")
  List<String> cards;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent()) {
      throw new CommandException(ExitCode.USAGE, "pcapng is not text; send it to a pipe or a file");
    }
    try (Capture capture = Capture.open(cards, Budgets.INPUT_BUFFER_BYTES, Clock.SYSTEM)) {
      PcapngWriter writer = new PcapngWriter(System.out, cards, Clock.SYSTEM::unixMs);
      while (!System.out.checkError()) {
        capture.poll(writer);
        Thread.sleep(IDLE_MS);
      }
    }
    return ExitCode.OK;
  }
}
