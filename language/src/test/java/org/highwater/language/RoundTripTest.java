package org.highwater.language;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.highwater.core.json.QueryJson;
import org.highwater.core.query.Field;
import org.highwater.core.query.Prefix;

/** Every query that JSON can say survives being printed and read again, in both forms. */
class RoundTripTest {
  @Property(tries = 2000, seed = "1")
  void textAndJsonSayTheSame(@ForAll long seed) {
    QueryFuzzer.checkRoundTrips(QueryJson.parse(anyQuery(new Random(seed))));
  }

  private static ObjectNode anyQuery(Random random) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("name", pick(random, "", "a", "it's", "''", "-- ; select", "größe \uD83C\uDF0A"));
    ArrayNode key = json.putArray("key");
    if (random.nextInt(8) > 0) {
      addFields(key, random);
    }
    ObjectNode threshold = json.putObject("threshold");
    boolean distinct = random.nextBoolean();
    if (distinct) {
      addFields(json.putObject("measure").putArray("distinct"), random);
    } else {
      json.put("measure", pick(random, "bytes", "packets"));
    }
    if (distinct || random.nextBoolean()) {
      threshold.put("absolute", fraction(random) * Math.pow(10, random.nextInt(25)));
    } else {
      threshold.put("share", fraction(random)).put("of", pick(random, "total", "matched"));
    }
    for (int i = random.nextInt(12); i > 0; i--) {
      ObjectNode filter = json.withObjectProperty("filter");
      addCondition(random.nextInt(3) == 0 ? filter.withObjectProperty("not") : filter, random);
    }
    return json.put("epsilon", fraction(random)).put("delta", fraction(random));
  }

  private static void addFields(ArrayNode list, Random random) {
    List<String> fields = new ArrayList<>(Vocabulary.KEY_FIELDS);
    Collections.shuffle(fields, random);
    for (String field : fields.subList(0, 1 + random.nextInt(fields.size()))) {
      String v4 = "/" + random.nextInt(33);
      String lengths = pick(random, "", v4, v4 + "/" + random.nextInt(129));
      boolean address = field.endsWith("_ip");
      boolean label = address && random.nextInt(3) == 0;
      if (label) {
        list.add(field + "@" + listName(random));
      }
      if (!label || random.nextBoolean()) {
        list.add(address ? field + lengths : field);
      }
    }
  }

  private static void addCondition(ObjectNode filter, Random random) {
    String field = Vocabulary.FILTER_FIELDS.get(random.nextInt(Vocabulary.FILTER_FIELDS.size()));
    if (field.equals("tcp_flags")) {
      int mask = random.nextInt(300);
      int value = random.nextInt(300) & (random.nextBoolean() ? mask : -1);
      filter.putObject(field).put("mask", mask).put("value", value);
    } else if (field.endsWith("_ip") && random.nextInt(4) == 0) {
      filter
          .withArrayProperty(field + "@" + listName(random))
          .add(pick(random, "acme", "O'Neil, Inc.", "a-b/c", "7", "größe"));
    } else if (field.endsWith("_ip")
        && (random.nextInt(6) == 0 || filter.path(field).path(0).asText().startsWith("@"))) {
      filter.putArray(field).add("@" + listName(random));
    } else if (field.endsWith("_ip")) {
      boolean v6 = random.nextBoolean();
      int length = random.nextInt(v6 ? 129 : 33);
      long high = random.nextLong() >>> random.nextInt(64);
      filter
          .withArrayProperty(field)
          .add(new Prefix(v6, high, random.nextLong(), length).toString());
    } else {
      long limit = Field.labelled(field).max() + 1;
      long low = random.nextLong(limit);
      long high = random.nextBoolean() ? low : random.nextLong(low, limit);
      filter.withArrayProperty(field).addArray().add(low).add(high);
    }
  }

  private static String listName(Random random) {
    return pick(random, "customers", "Peers-2", "a--b", "in", "1e.");
  }

  private static double fraction(Random random) {
    return pick(
        random,
        random.nextInt(1, 1000) / 1000.0,
        random.nextDouble(1e-9, 1),
        Math.pow(10, -random.nextDouble(0.1, 320)));
  }

  @SafeVarargs
  private static <T> T pick(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
