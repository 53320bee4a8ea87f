package org.highwater.lab.simulation.cluster;

import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What some objects keep alive, found by following their fields, arrays and collections. */
final class Holdings {
  private record Held(Object object, String field) {}

  /** By the name of a field, the elements of all collections that such fields hold. */
  final Map<String, Long> elements = new TreeMap<>();

  final Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
  long arrayCells;

  private final Deque<Held> waiting = new ArrayDeque<>();
  private final Predicate<Class<?>> follows;

  /**
   * @param follows whether to look at the fields of a class of ours
   */
  Holdings(Collection<?> roots, Predicate<Class<?>> follows) throws IllegalAccessException {
    this.follows = follows;
    roots.forEach(root -> add(root, ""));
    while (!waiting.isEmpty()) {
      visit(waiting.poll());
    }
  }

  private void visit(Held held) throws IllegalAccessException {
    Class<?> type = held.object().getClass();
    if (held.object() instanceof Map<?, ?> map) {
      // How many entries with weak values there are depends on when the collector last ran.
      addAll(
          map.entrySet().stream()
              .filter(entry -> !(entry.getValue() instanceof Reference))
              .map(Map.Entry::getKey)
              .toList(),
          held.field());
      map.values().forEach(value -> add(value, held.field()));
    } else if (held.object() instanceof Collection<?> collection) {
      addAll(collection, held.field());
    } else if (type.isArray()) {
      arrayCells += Array.getLength(held.object());
      for (Object element : held.object() instanceof Object[] all ? all : List.of().toArray()) {
        add(element, held.field());
      }
    } else if (follows.test(type)) {
      for (;
          type != null && type.getName().startsWith("org.highwater");
          type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
            field.setAccessible(true);
            add(field.get(held.object()), type.getSimpleName() + "." + field.getName());
          }
        }
      }
    }
  }

  private void addAll(Collection<?> collection, String field) {
    elements.merge(field, (long) collection.size(), Long::sum);
    collection.forEach(element -> add(element, field));
  }

  private void add(@Nullable Object object, String field) {
    if (object != null
        && !(object instanceof Number || object instanceof Reference)
        && objects.add(object)) {
      waiting.add(new Held(object, field));
    }
  }
}
