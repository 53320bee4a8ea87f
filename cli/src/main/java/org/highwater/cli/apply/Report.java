package org.highwater.cli.apply;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.ProblemException;
import org.jspecify.annotations.Nullable;

/**
 * What one run does, or would do, to each thing. A refusal ends the run and takes its changes back,
 * unless something has been removed or overwritten for good. Then it ends only that thing's change.
 */
public final class Report {
  private static final List<Column> COLUMNS =
      List.of(
          Column.text("KIND", "kind"),
          Column.text("NAME", "name"),
          Column.text("ACTION", "action"),
          Column.text("ID", "id"),
          Column.text("DETAIL", "detail"));

  private final Output output;
  private final boolean dryRun;
  private final ObjectNode json = JsonNodeFactory.instance.objectNode();
  private final ArrayNode rows = json.putArray("changes");
  private final List<Row> reversible = new ArrayList<>();
  private boolean isIrreversible;
  private int exitCode;

  public Report(Output output, boolean dryRun) {
    this.output = output;
    this.dryRun = dryRun;
  }

  /** One list, destination, query or rule. */
  public final class Row {
    private final ObjectNode fields = rows.addObject();
    private Runnable undo = () -> {};

    public @Nullable String id() {
      return fields.path("id").textValue();
    }

    public void id(@Nullable String id) {
      fields.put("id", id);
    }

    void action(String action) {
      fields.put("action", action);
    }

    public void detail(@Nullable String detail) {
      if (detail != null) {
        fields.put("detail", detail);
      }
    }

    /** It is printed with the report, and changes no exit code. */
    public void warn(String sentence) {
      fields.withArrayProperty("warnings").add(sentence);
    }

    /** Returns whether the steps went through. */
    public boolean attempt(Runnable steps) {
      if (!dryRun && !isAbandoned() && !fields.path("action").asText().equals("keep")) {
        output.note(
            "%s %s %s"
                .formatted(
                    fields.path("action").asText(),
                    fields.path("kind").asText(),
                    fields.path("name").asText()));
      }
      return finish(steps);
    }

    /** For the later steps of a change that was attempted. */
    boolean finish(Runnable steps) {
      return (dryRun || !isAbandoned()) && run(steps);
    }

    /** Says how to take back the change that was just made. */
    public void undoBy(Runnable steps) {
      undo = steps;
      reversible.add(this);
    }

    /** Says that the change that was just made cannot be taken back. */
    public void isFinal() {
      isIrreversible |= !dryRun;
    }

    /** Runs the steps even if the run was abandoned, and records their refusal. */
    public boolean run(Runnable steps) {
      try {
        steps.run();
        return true;
      } catch (ProblemException e) {
        exitCode = ExitCodes.of(e);
        detail(e.getMessage());
      } catch (CommandException e) {
        exitCode = e.exitCode();
        detail(e.getMessage());
      }
      action("refused");
      return false;
    }

    /** What was refused may be this thing under a new name. */
    public void prune(Runnable steps) {
      if (exitCode == 0) {
        if (attempt(steps)) {
          isFinal();
        }
      } else {
        action("keep");
        detail("nothing is pruned after a refusal");
      }
    }
  }

  /** Whether something was refused, so that nothing is to change. */
  public boolean isAbandoned() {
    return exitCode != 0 && !isIrreversible;
  }

  public boolean differs() {
    return rows.valueStream().anyMatch(row -> !row.path("action").asText().equals("keep"));
  }

  /** Whether this thing is to be added, changed or removed. */
  boolean changes(String kind, String name) {
    return rows.valueStream()
        .filter(row -> row.path("kind").asText().equals(kind))
        .filter(row -> row.path("name").asText().equals(name))
        .anyMatch(row -> !row.path("action").asText().equals("keep"));
  }

  public boolean hasRefusal() {
    return exitCode != 0;
  }

  /**
   * If the run was abandoned, takes its changes back, the last one first. Returns whether all is
   * then as it was before the run.
   */
  public boolean takeBack() {
    if (!isAbandoned()) {
      return false;
    }
    boolean isWhole = true;
    for (Row row : reversible.reversed()) {
      if (!row.run(row.undo)) {
        isWhole = false;
        row.action("stuck");
      } else if (row.fields.path("action").asText().equals("add")) {
        row.id(null);
      }
    }
    for (JsonNode row : rows) {
      String action = row.path("action").asText();
      if (!action.matches("keep|skip|refused|stuck")) {
        ((ObjectNode) row)
            .put("action", "skip")
            .put("detail", "to " + action + ", once nothing is refused");
      }
    }
    output.note(
        reversible.isEmpty()
            ? "Because of a refusal, nothing changes."
            : "Because of a refusal, the changes were taken back"
                + (isWhole ? "." : ", except those marked stuck."));
    return isWhole;
  }

  public boolean isDryRun() {
    return dryRun;
  }

  void note(String sentence) {
    output.note(sentence);
  }

  /** For a step that gets a row only if it is refused. */
  void runUnlisted(String kind, String name, Runnable steps) {
    if (add(kind, name, "keep", null).run(steps)) {
      rows.remove(rows.size() - 1);
    }
  }

  public Row add(String kind, String name, String action, @Nullable String id) {
    Row row = new Row();
    row.fields.put("kind", kind).put("name", name).put("action", action).put("id", id);
    return row;
  }

  /**
   * Returns the exit code.
   *
   * @param withKinds false leaves out that column, as for files of queries alone
   */
  public int print(boolean withKinds) {
    for (JsonNode row : rows) {
      String thing = row.path("kind").asText() + " " + row.path("name").asText();
      row.path("warnings").forEach(warning -> output.note(thing + ": " + warning.asText()));
    }
    output.table(json, rows, COLUMNS.subList(withKinds ? 0 : 1, COLUMNS.size()));
    return exitCode;
  }
}
