package org.highwater.cli.apply;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.highwater.cli.exit.CommandException;
import org.highwater.cli.print.Column;
import org.highwater.cli.print.Output;
import org.highwater.cli.remote.ExitCodes;
import org.highwater.client.ProblemException;
import org.jspecify.annotations.Nullable;

/** What one run does, or would do, to each thing. A refusal ends only that thing's change. */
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
  private int exitCode;

  public Report(Output output, boolean dryRun) {
    this.output = output;
    this.dryRun = dryRun;
  }

  /** One list, destination, query or rule. */
  public final class Row {
    private final ObjectNode fields = rows.addObject();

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

    /** Returns whether the steps went through. */
    public boolean attempt(Runnable steps) {
      if (!dryRun && !fields.path("action").asText().equals("keep")) {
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
        attempt(steps);
      } else {
        action("keep");
        detail("nothing is pruned after a refusal");
      }
    }
  }

  boolean isDryRun() {
    return dryRun;
  }

  void note(String sentence) {
    output.note(sentence);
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
    output.table(json, rows, COLUMNS.subList(withKinds ? 0 : 1, COLUMNS.size()));
    boolean differs =
        rows.valueStream().anyMatch(row -> !row.path("action").asText().equals("keep"));
    return dryRun && differs ? ExitCodes.ATTENTION : exitCode;
  }
}
