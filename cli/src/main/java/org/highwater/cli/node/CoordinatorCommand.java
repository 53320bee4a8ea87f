package org.highwater.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.highwater.cli.cert.AuthorityOption;
import org.highwater.cli.exit.CommandException;
import org.highwater.consensus.raft.BootstrapRequests;
import org.highwater.coordinator.Coordinator;
import org.highwater.coordinator.config.CoordinatorConfig;
import org.highwater.coordinator.founding.StoppedCoordinator;
import org.highwater.core.time.Clock;
import org.highwater.identity.AdminToken;
import org.highwater.wire.process.FatalErrors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a coordinator until it is told to stop. */
@Command(
    name = "coordinator",
    description = {
      "Run one coordinator: ingest, merge, keep the log and serve the API.",
      "The same command starts it, restarts it, and brings it back with an empty disk."
    },
    subcommands = {
      CoordinatorCommand.Init.class,
      CoordinatorCommand.Recover.class,
      CoordinatorCommand.Restore.class,
      CoordinatorCommand.Resize.class,
      CoordinatorCommand.Join.class
    })
public final class CoordinatorCommand implements Callable<Integer> {
  private static final String CONFIG = "Its configuration, in YAML.";

  @Option(names = "--config", paramLabel = "FILE", description = CONFIG)
  Path file;

  @Option(names = "--check", description = "Only check the configuration.")
  boolean check;

  @Override
  public Integer call() throws Exception {
    if (file == null) {
      throw new CommandException(ExitCode.USAGE, "coordinator needs --config FILE");
    }
    CoordinatorConfig config = CoordinatorConfig.load(file);
    if (check) {
      System.out.printf(
          "%s is valid: %s, one of %d%n", file, config.name(), config.coordinators().size());
      return 0;
    }
    FatalErrors.endThisProcess();
    Coordinator coordinator = Coordinator.start(config);
    Runtime.getRuntime().addShutdownHook(new Thread(coordinator::close, "shutdown"));
    new CountDownLatch(1).await();
    return 0;
  }

  @Command(
      name = "init",
      description = {
        "Allow this coordinator to form a new cluster when it next starts.",
        "Run it once on each coordinator of a new cluster, and never on one that joins or returns."
      })
  static final class Init implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIG)
    Path file;

    @Override
    public Integer call() throws IOException {
      CoordinatorConfig config = CoordinatorConfig.load(file);
      if (config.adminTokenSha256() == null) {
        throw new CommandException(
            ExitCode.USAGE, file + ": a new cluster needs admin_token_sha256");
      }
      new BootstrapRequests(config.dataDir()).formCluster();
      System.out.println(config.name() + " will form a new cluster in " + config.dataDir() + ".");
      return 0;
    }
  }

  /** A command on the data directory of a coordinator that is stopped. */
  abstract static class Offline implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = CONFIG)
    Path file;

    abstract void run(StoppedCoordinator coordinator) throws IOException;

    @Override
    public final Integer call() throws IOException {
      try (var coordinator = new StoppedCoordinator(CoordinatorConfig.load(file), Clock.SYSTEM)) {
        run(coordinator);
      }
      return 0;
    }

    void founded(String cluster) {
      spec.commandLine().getOut().println("cluster: " + cluster);
      note(
          "Run \"highwater coordinator join %s\" on every other coordinator that has a disk. Then start them all."
              .formatted(cluster));
    }

    void founded(String cluster, String token) {
      founded(cluster);
      spec.commandLine().getOut().println("token: " + token);
      note(
          "Keep this administrator's token now. All others are suspended until \"highwater token enable\".");
    }

    void note(String sentence) {
      spec.commandLine().getErr().println(sentence);
    }
  }

  @Command(
      name = "recover",
      description = {
        "Found a new cluster from this stopped coordinator's disk, with the members in its file.",
        "Whatever only other disks hold is lost. Use it only when they are gone for good."
      })
  static final class Recover extends Offline {
    @Option(names = "--accept-data-loss", required = true, description = "Say that you know.")
    boolean accepted;

    @Mixin AuthorityOption authority;

    @Override
    void run(StoppedCoordinator coordinator) throws IOException {
      String token = AdminToken.generate();
      founded(coordinator.recover(authority.given(), AdminToken.sha256(token)), token);
    }
  }

  @Command(
      name = "restore",
      description =
          "Found a new cluster on this coordinator's empty disk, with the members in its file.")
  static final class Restore extends Offline {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "PATH",
        description = "A backup, or a copy of a data directory's log/*/sm/TERM_INDEX.")
    Path source;

    @Mixin AuthorityOption authority;

    @Override
    void run(StoppedCoordinator coordinator) throws IOException {
      String token = AdminToken.generate();
      founded(coordinator.restore(source, authority.given(), AdminToken.sha256(token)), token);
    }
  }

  @Command(
      name = "resize",
      description = {
        "Found a new cluster from this stopped coordinator's disk, with the voters in its file.",
        "It needs 'members seal' first, and loses nothing."
      })
  static final class Resize extends Offline {
    @Override
    void run(StoppedCoordinator coordinator) throws IOException {
      founded(coordinator.resize());
    }
  }

  @Command(
      name = "join",
      description = "Have this stopped coordinator set its log aside, and join another cluster.")
  static final class Join extends Offline {
    @Parameters(paramLabel = "ID", description = "As 'recover', 'restore' or 'resize' printed it.")
    String cluster;

    @Override
    void run(StoppedCoordinator coordinator) throws IOException {
      coordinator.join(cluster);
      note("It will join " + cluster + " when it starts.");
    }
  }
}
