package org.highwater.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.highwater.cli.cert.AuthorityOption;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Figures;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.cli.remote.RemoteCommand;
import org.highwater.client.HighwaterClient;
import org.highwater.client.Reply;
import org.highwater.client.Request;
import org.highwater.coordinator.founding.BackupFile;
import org.highwater.identity.Authority;
import org.highwater.wire.disk.DurableFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code backup} command. Save what operators have set up, and restore it into a new cluster.
 */
@Command(
    name = "backup",
    description = "Save what operators have set up, and restore it into a new cluster.",
    subcommands = {
      BackupCommand.Save.class,
      BackupCommand.Unlock.class,
      BackupCommand.Restore.class,
      BackupCommand.RestoreHistory.class
    })
public final class BackupCommand {
  @Command(
      name = "save",
      description =
          "Write queries, tokens, switches and alert rules to a file, and series to FILE.history. Answers are left out.")
  static final class Save extends RemoteCommand {
    @Parameters(paramLabel = "FILE", description = "Only its owner will be able to read it.")
    Path file;

    @Override
    protected int run(HighwaterClient client, Output output) throws IOException {
      Reply backup = client.send(Request.get("/v1/backup")).orThrow();
      long queries = backup.json().path("queries").asLong();
      HistoryFile history = HistoryFile.beside(file);
      HistoryFile draft = history.draft();
      HistoryFile.Saved saved;
      try {
        saved = draft.save(client);
        if ((saved.lacking() > 0 && Files.exists(history.path()))
            || history.hasMoreThan(draft, backup.json().path("taken_at_ms").asLong())) {
          Path aside = file.resolveSibling(file.getFileName() + ".incomplete");
          putInPlace(aside, backup, draft, saved);
          throw new CommandException(
              ExitCodes.ATTENTION,
              ("%s may hold steps that this cluster lacks, so it and %s are left as they were, and this backup is in %s."
                      + " Load them with 'highwater backup restore-history %2$s', or move the old files away")
                  .formatted(history.path(), file, aside));
        }
        putInPlace(file, backup, draft, saved);
      } finally {
        Files.deleteIfExists(draft.path());
      }
      if (saved.lacking() > 0) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "%s is saved, but lacks at least %s: see 'highwater status'"
                .formatted(history.path(), Figures.count(saved.lacking(), "step", "steps")));
      }
      output.done(
          "Saved "
              + Figures.count(queries, "query", "queries")
              + " to "
              + file
              + (saved.series() == 0
                  ? "."
                  : ", and " + saved.series() + " series to " + history.path() + "."),
          object()
              .put("file", file.toString())
              .put("queries", queries)
              .put("series", saved.series()),
          Column.text("FILE", "file"),
          Column.number("QUERIES", "queries"));
      return 0;
    }

    /** The history goes first, so that after a crash it has all that the backup beside it names. */
    private static void putInPlace(
        Path target, Reply backup, HistoryFile draft, HistoryFile.Saved saved) throws IOException {
      Path history = HistoryFile.beside(target).path();
      if (saved.series() == 0) {
        Files.deleteIfExists(history);
      } else {
        DurableFiles.move(draft.path(), history);
      }
      DurableFiles.writePrivate(target, backup.body());
    }
  }

  @Command(
      name = "restore",
      description = "Load a backup into a cluster that has had no query yet.")
  static final class Restore extends RemoteCommand {
    @Parameters(paramLabel = "FILE", description = "As 'backup save' wrote it.")
    Path file;

    @Mixin AuthorityOption authority;

    @Override
    protected int run(HighwaterClient client, Output output) throws IOException {
      Path directory = authority.directory(client, List.of());
      JsonNode backup = read(directory);
      if (authority.given().isEmpty()) {
        AuthorityOption.listIn(directory).requireAtHand();
      }
      JsonNode reply = client.call(Request.post("/v1/restore", backup));
      output.done(
          "Restored %s, answered %s. Its tokens are suspended until 'token enable'.%s"
              .formatted(
                  Figures.count(reply.path("queries").asLong(), "query", "queries"),
                  reply.path("provisional").asBoolean()
                      ? "once a switch has connected and confirmed the time"
                      : "from epoch " + reply.path("first_epoch") + " on",
                  reply.has("revoked_token")
                      ? " The backup lists your token as revoked, so use another from now on."
                      : ""),
          reply,
          Column.number("QUERIES", "queries"),
          Column.number("FIRST EPOCH", "first_epoch"));
      HistoryFile history = HistoryFile.beside(file);
      long awaited = reply.path("series").asLong();
      if (Files.exists(history.path())) {
        output.note("Restoring its series. If this stops, run 'backup restore-history'.");
        HistoryFile.Restored restored = history.restore(client, file);
        output.note("Restored " + restored.series() + " series.");
        awaited = restored.awaited();
      }
      if (awaited > 0) {
        throw new CommandException(ExitCodes.ATTENTION, stillAwaits(awaited));
      }
      return 0;
    }

    private JsonNode read(Path directory) throws IOException {
      try {
        return BackupFile.document(
            BackupFile.withRevocations(
                BackupFile.open(file, directory), AuthorityOption.listIn(directory).read()));
      } catch (BackupFile.UnreadableException e) {
        throw new CommandException(ExitCodes.MALFORMED, String.valueOf(e.getMessage()));
      }
    }
  }

  @Command(
      name = "restore-history",
      description = "Load a backup's series, after an offline restore or to replace lost steps.")
  static final class RestoreHistory extends RemoteCommand {
    @Parameters(
        paramLabel = "FILE",
        arity = "0..1",
        description = "The backup that FILE.history belongs to.")
    @Nullable Path file;

    @Option(
        names = "--give-up",
        description = "In place of FILE, if its history is lost: stop waiting for those points.")
    boolean givesUp;

    @Override
    protected int run(HighwaterClient client, Output output) throws IOException {
      if (givesUp == (file != null)) {
        throw new CommandException(ExitCodes.MALFORMED, "give either FILE or --give-up");
      } else if (file == null) {
        output.done(
            "No series is awaited any longer.",
            client.call(Request.post(HistoryFile.RESTORE, object().put("give_up", true))));
        return 0;
      }
      HistoryFile.Restored restored = HistoryFile.beside(file).restore(client, file);
      if (restored.awaited() > 0) {
        output.note("This file is not enough: " + stillAwaits(restored.awaited()) + ".");
      }
      output.done(
          "Restored " + restored.series() + " series.",
          object().put("series", restored.series()).put("awaited", restored.awaited()),
          Column.number("SERIES", "series"));
      return 0;
    }
  }

  @Command(
      name = "unlock",
      description =
          "Decrypt a backup's secrets, to restore it where ca.key is not, or through the API.")
  static final class Unlock implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "FILE", description = "As 'backup save' wrote it.")
    Path file;

    @Parameters(
        index = "1",
        paramLabel = "COPY",
        description = "A new file. Delete it after the restore.")
    Path copy;

    @Option(
        names = "--dir",
        paramLabel = "DIR",
        defaultValue = ".",
        description = "With the old cluster's ca.pem and ca.key.")
    Path authority;

    @Option(
        names = "--discard-secrets",
        description = "If ca.key is lost. Set those destinations again after the restore.")
    boolean discards;

    @Override
    public Integer call() throws IOException {
      if (Files.exists(copy)) {
        throw new CommandException(ExitCodes.MALFORMED, copy + " exists already");
      }
      JsonNode open =
          BackupFile.unlock(
              file, discards ? Optional.empty() : Optional.of(Authority.load(authority)));
      DurableFiles.writePrivate(copy, open.toString().getBytes(UTF_8));
      return 0;
    }
  }

  private static String stillAwaits(long series) {
    return ("the cluster still awaits points of %d series. Run 'highwater backup restore-history FILE' with the"
            + " backup that was restored, or with --give-up if its FILE.history is lost")
        .formatted(series);
  }
}
