package org.highwater.coordinator.api.endpoint;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.highwater.coordinator.api.call.Backend;
import org.highwater.coordinator.api.call.Call;
import org.highwater.coordinator.api.call.Continued;
import org.highwater.coordinator.api.call.Json;
import org.highwater.coordinator.api.call.Problem;
import org.highwater.coordinator.api.call.Reply;
import org.highwater.coordinator.api.call.Work;
import org.highwater.coordinator.api.query.UnknownLabels;
import org.highwater.core.budget.ListVerdict;
import org.highwater.core.catalog.Catalog;
import org.highwater.core.list.ListLimits;
import org.highwater.core.list.PrefixList;
import org.highwater.core.plan.KeyThresholds;
import org.highwater.core.plan.ListVersion;
import org.highwater.core.plan.Plan;
import org.highwater.core.plan.PlannedQuery;
import org.highwater.core.query.ListColumn;
import org.highwater.core.query.QueryIds;
import org.highwater.core.time.Epochs;
import org.highwater.state.machine.PrefixListState;
import org.highwater.state.message.Command;
import org.highwater.state.message.ListClaim;
import org.highwater.state.message.Outcome;
import org.highwater.state.message.SavedList;
import org.highwater.state.model.AdmissionCodec;
import org.highwater.state.model.StoredList;

/** Saving, showing and removing prefix lists. */
public final class PrefixLists {
  /** Of a request: the most prefixes, of IPv6, each with a label of some 100 bytes. */
  public static final int MAX_BYTES = 16 << 20;

  /** Each lost race means that another change got in. It outlasts one of every other list. */
  private static final int ASSESSMENTS = 2 * ListLimits.MAX_LISTS;

  private final Backend backend;

  PrefixLists(Backend backend) {
    this.backend = backend;
  }

  Reply list(Call call) {
    backend.catchUp();
    ObjectNode json = Json.object();
    json.putArray("lists")
        .addAll(
            savedLists().all().stream()
                .map(list -> view(savedLists().settled(list), list))
                .toList());
    return Reply.json(json);
  }

  Reply show(Call call) {
    String name = name(call);
    backend.catchUp();
    StoredList list =
        savedLists()
            .find(name)
            .orElseThrow(() -> new Problem(Problem.Kind.NOT_FOUND, "no prefix list " + name));
    StoredList settled = savedLists().settled(list);
    return new Continued(Work.LISTING, () -> Reply.json(withEntries(settled, list)));
  }

  /** Without a tree, since it may take 16 MB and any viewer can ask for it. */
  private byte[] withEntries(StoredList list, StoredList newest) {
    return Json.written(
        json -> {
          // Escapes would triple some labels, and the reply could be too long for the API to hold.
          json.enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8.mappedFeature());
          json.writeStartObject();
          for (var field : view(list, newest).properties()) {
            json.writeFieldName(field.getKey());
            json.writeTree(field.getValue());
          }
          ListBody.write(requireNonNull(list.version().content()), json);
          json.writeEndObject();
        });
  }

  Reply put(Call call) {
    String name = name(call);
    return new Continued(
        Work.PARSING,
        () -> {
          ListBody body = ListBody.parse(call);
          ByteString encoded = ByteString.copyFrom(body.content().encoded());
          return new Continued(Work.GENERAL, () -> put(call, name, body, encoded));
        });
  }

  /** What a {@code PUT} would change, or its refusal. */
  Reply explain(Call call) {
    String name = name(call);
    backend.catchUp();
    return new Continued(
        Work.PARSING,
        () -> {
          ListBody body = ListBody.parse(call);
          Optional<StoredList> saved = savedLists().find(name);
          ObjectNode json =
              ListDifference.of(saved.map(list -> list.version().content()), body.content());
          body.withOmissions(json.put("name", name));
          return json.path("action").asText().equals("keep")
              ? Reply.json(json)
              : new Continued(Work.GENERAL, () -> ifAllowed(call, name, body.content(), json));
        });
  }

  private Reply ifAllowed(Call call, String name, PrefixList content, ObjectNode difference) {
    Optional<StoredList> saved = savedLists().find(name);
    if (saved.isPresent() && !saved.get().mayBeChangedBy(call.token())) {
      throw new Problem(Problem.Kind.FORBIDDEN, name + " belongs to " + saved.get().owner());
    }
    check(call, name, content);
    Problem.unlessDone(savedLists().roomFor(name, content, call.token()));
    Catalog catalog = backend.state().catalog();
    if (!usersOf(name, catalog).isEmpty()) {
      ListClaim claim = assess(name, content, catalog);
      if (claim.getBrokenQuery() != 0) {
        throw breaks(claim.getBrokenQuery(), claim.getObjection());
      }
    }
    return Reply.json(difference.setAll(warningsOf(name, content)));
  }

  private ObjectNode warningsOf(String name, PrefixList content) {
    ObjectNode json = Json.object();
    UnknownLabels.warningsForImport(name, content, backend.state().catalog().plan())
        .forEach(warning -> json.withArrayProperty("warnings").add(warning));
    return json;
  }

  private void check(Call call, String name, PrefixList content) {
    int bytes = content.encoded().remaining();
    if (bytes > ListLimits.MAX_BYTES) {
      throw new Problem(
          Problem.Kind.DOES_NOT_FIT,
          String.format(
              Locale.ROOT,
              "It takes %,d bytes when compressed, and a list may take %,d. Shorten the labels.",
              bytes,
              ListLimits.MAX_BYTES));
    }
    backend.catchUp();
    backend.routeRules().checkImport(name, content.encoded(), call.token());
  }

  private Reply put(Call call, String name, ListBody body, ByteString encoded) {
    PrefixList content = body.content();
    check(call, name, content);
    Command.Builder command =
        Command.newBuilder()
            .setAwaitsSwitches(true)
            .setPutList(SavedList.newBuilder().setName(name).setContent(encoded));
    ObjectNode warnings = warningsOf(name, content);
    Outcome outcome = save(call, command, content);
    ObjectNode view = body.withOmissions(view(outcome.getList(), content));
    view.setAll(
        backend.firstReply(
            call, command, () -> view.deepCopy().retain("queries").setAll(warnings)));
    return backend.onceSwitchesHave(
        /* needsLists= */ true,
        () ->
            firstEpochOf(outcome.getList())
                .map(epoch -> view.put("first_epoch", epoch).put("pending", false))
                .map(json -> Reply.json(json).withStatus(outcome.getListCreated() ? 201 : 200))
                .map(this::onceAnnounced));
  }

  /** Empty until the switches have the version's content, and the plan shows its first epoch. */
  private Optional<Long> firstEpochOf(SavedList saved) {
    Plan plan = backend.state().catalog().plan();
    return plan.version() < saved.getId()
        ? Optional.empty()
        : savedLists().firstEpochOf(saved, plan);
  }

  /** Holds a reply back until the switches have the plan as it is now. */
  private Reply onceAnnounced(Reply reply) {
    long version = backend.state().catalog().plan().version();
    return backend.onceSwitchesHave(
        /* needsLists= */ false,
        () ->
            Optional.of(reply).filter(any -> backend.fleet().delivered().planVersion() >= version));
  }

  /** This coordinator assesses it, and the log saves it if the room is still there. */
  private Outcome save(Call call, Command.Builder command, PrefixList content) {
    String name = command.getPutList().getName();
    for (int round = 0; round < ASSESSMENTS; round++) {
      backend.catchUp();
      Catalog catalog = backend.state().catalog();
      // The log refuses a change of another's list, and puts that in the audit log.
      boolean isForbidden =
          savedLists().find(name).filter(list -> !list.mayBeChangedBy(call.token())).isPresent();
      // A retry of what was saved must not be refused because the traffic has grown since.
      ListClaim claim =
          isForbidden || usersOf(name, catalog).isEmpty() || backend.isDecided(call, command)
              ? AdmissionCodec.claim(ListVerdict.CHEAP, catalog.plan().version())
              : assess(name, content, catalog);
      if (claim.getBrokenQuery() != 0 && call.idempotencyKey().isEmpty()) {
        throw breaks(claim.getBrokenQuery(), claim.getObjection());
      }
      // A refusal goes to the log too, which makes it final for its key.
      Outcome outcome = backend.attempt(call, command.setListClaim(claim));
      if (outcome.getCode() == Outcome.Code.REFUSED && outcome.getNumber() != 0) {
        throw breaks(outcome.getNumber(), outcome.getDetail());
      }
      if (outcome.getCode() != Outcome.Code.CAPACITY_CHANGED) {
        return Problem.unlessDone(outcome);
      }
    }
    throw new Problem(
        Problem.Kind.UNAVAILABLE, "nothing was saved: other changes kept taking the room");
  }

  private ListClaim assess(String name, PrefixList content, Catalog catalog) {
    for (PlannedQuery user : catalog.plan().standing()) {
      ListColumn column = user.query().threshold().byLabel();
      Optional<String> mismatch =
          column != null && column.list().equals(name)
              ? KeyThresholds.mismatch(user.query(), content)
              : Optional.empty();
      if (mismatch.isPresent()) {
        return objection(
            user.number(),
            "This version would break %s: %s. Edit or cancel that query first."
                .formatted(QueryIds.of(user.number()), mismatch.get()));
      }
    }
    ListVerdict verdict = backend.admissionWithFreshStats().assessList(name, content, catalog);
    return verdict
        .objection()
        .map(objection -> objection(objection.query(), objection.detail()))
        .orElseGet(() -> AdmissionCodec.claim(verdict, catalog.plan().version()));
  }

  private static ListClaim objection(long query, String detail) {
    return ListClaim.newBuilder().setBrokenQuery(query).setObjection(detail).build();
  }

  private static Problem breaks(long query, String detail) {
    return new Problem(Problem.Kind.DOES_NOT_FIT, detail)
        .with(Json.object().put("id", QueryIds.of(query)));
  }

  /** The ids of the standing queries that use it. */
  private static List<String> usersOf(String name, Catalog catalog) {
    return catalog.plan().standing().stream()
        .filter(query -> query.uses(name))
        .map(query -> QueryIds.of(query.number()))
        .toList();
  }

  Reply remove(Call call) {
    backend.change(call, Command.newBuilder().setRemoveList(name(call)));
    return Reply.json(Json.object().put("name", name(call)));
  }

  /** A pending version has no first epoch yet, so a reader is told only that it is on its way. */
  private ObjectNode view(StoredList list, StoredList newest) {
    ObjectNode json = view(list.head(), requireNonNull(list.version().content()));
    if (newest.version().isPending() && newest.version().id() != list.version().id()) {
      json.put("pending", true)
          .put("sending_ms", Epochs.startMs(newest.earliestEpoch()) - newest.savedAtMs());
    }
    return json;
  }

  private ObjectNode view(SavedList list, PrefixList content) {
    boolean pending = list.getFirstEpoch() >= ListVersion.PENDING;
    ObjectNode json =
        Json.object()
            .put("name", list.getName())
            .put("version", list.getNumber())
            .put("owner", list.getOwner())
            .put("saved_at_ms", list.getSavedAtMs())
            .put("first_epoch", pending ? list.getEarliestEpoch() : list.getFirstEpoch())
            .put("pending", pending)
            .put("prefixes", content.size())
            .put("labels", content.labelCount())
            .put("bytes", content.encoded().remaining());
    content.columnNames().forEach(json.putArray("column_names")::add);
    usersOf(list.getName(), backend.state().catalog()).forEach(json.putArray("queries")::add);
    return json;
  }

  private PrefixListState savedLists() {
    return backend.state().queries().lists();
  }

  private static String name(Call call) {
    String name = call.pathParameter("name");
    if (!name.matches(PrefixList.NAME)) {
      throw Problem.malformed(
          "name",
          "must be up to 64 letters, digits, dots, dashes and underscores, beginning with a letter or digit");
    }
    return name;
  }
}
