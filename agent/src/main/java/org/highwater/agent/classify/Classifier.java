package org.highwater.agent.classify;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.highwater.agent.lanes.Lanes;
import org.highwater.core.flow.Header;
import org.highwater.core.flow.RecordBatch;
import org.highwater.core.list.PrefixList;
import org.highwater.core.query.Filter;

/**
 * Sorts records into <em>classes</em>: sets of filters that match together. A record is in at most
 * one class of each {@link FilterGroup}, so however many filters it matches, it is dealt with a few
 * times. The standard mix has four groups: one for each address, and two for services.
 *
 * <p>The work goes a field at a time down the whole batch, and no branch depends on what matched.
 * Immutable.
 */
public final class Classifier {
  /**
   * Each group costs every record a few nanoseconds, and filters that all cross would make
   * thousands. After so many, the rest are decided by {@link BitVectorGroup}s. Chosen by judgement.
   */
  private static final int MAX_GROUPS = 32;

  /** The same once groups have so many columns, at up to 8 bytes for each interval of a field. */
  private static final int MAX_COLUMNS = 1 << 20;

  /**
   * Classes take counters, so there are at most so many more than five for every four filters. The
   * standard mix's 331 filters make 428.
   */
  private static final int SPARE_CLASSES = 192;

  /** Receives matches, at most a batch's worth at a time, each as {@code class << 8 | row}. */
  public interface Sink {
    void matched(int[] hits, int count);
  }

  /** Working space for one caller. It holds nothing between calls. */
  public static final class Scratch {
    private int[][] numbersOfField = {};
    private final int[] states = new int[RecordBatch.CAPACITY];
    private final long[] holding = new long[BitVectorGroup.MAX_FILTERS / Long.SIZE];
    private final int[] hits = new int[RecordBatch.CAPACITY + Lanes.PADDING];
  }

  /** Null for a field that no filter constrains. */
  private final FieldIndex[] indexes;

  private final List<FilterField> allFields;

  /**
   * By filter: a bit for each field that it tests, and at least one. A plan has few enough lists.
   */
  private final long[] testedFields;

  private final List<FilterGroup> groups = new ArrayList<>();
  private final List<BitVectorGroup> vectorGroups = new ArrayList<>();
  private final List<int[]> filtersOfClass = new ArrayList<>();
  private int spareClasses;
  private long columns;

  public Classifier(List<Filter> filters) {
    this(filters, Map.of());
  }

  /**
   * @param lists by name, all that the filters use
   */
  public Classifier(List<Filter> filters, Map<String, PrefixList> lists) {
    allFields = FilterField.allFor(filters, lists);
    if (allFields.size() > Long.SIZE) {
      throw new IllegalArgumentException("the filters test more fields than a word has bits");
    }
    testedFields =
        filters.stream()
            .mapToLong(filter -> fieldsWhere(field -> field.isTestedBy().test(filter)))
            .map(fields -> fields == 0 ? 1 : fields)
            .toArray();
    long crossing = fieldsWhere(FilterField::crosses);
    indexes = new FieldIndex[allFields.size()];
    spareClasses = SPARE_CLASSES + filters.size() / 4;
    // Filters on different addresses or ports cross each other, so their classes would multiply.
    Map<Long, List<Integer>> kinds = new TreeMap<>();
    for (int filter = 0; filter < filters.size(); filter++) {
      long fields = testedFields[filter];
      long kind = (fields & crossing) | ((fields & ~crossing) == 0 ? 0 : 1);
      kinds.computeIfAbsent(kind, unused -> new ArrayList<>()).add(filter);
    }
    List<Integer> rest = new ArrayList<>();
    kinds.values().forEach(members -> group(members, filters, rest));
    for (int from = 0; from < rest.size(); from += BitVectorGroup.MAX_FILTERS) {
      int[] own =
          rest.stream()
              .skip(from)
              .limit(BitVectorGroup.MAX_FILTERS)
              .mapToInt(each -> each)
              .toArray();
      vectorGroups.add(new BitVectorGroup(own, indexFields(own, filters), indexes, classes()));
      IntStream.of(own).forEach(filter -> filtersOfClass.add(new int[] {filter}));
    }
  }

  private long fieldsWhere(Predicate<FilterField> holds) {
    long fields = 0;
    for (int field = 0; field < allFields.size(); field++) {
      fields |= holds.test(allFields.get(field)) ? 1L << field : 0;
    }
    return fields;
  }

  /** The fields that these filters constrain, each of which then has an index. */
  private int[] indexFields(int[] own, List<Filter> filters) {
    long used = IntStream.of(own).mapToLong(i -> testedFields[i]).reduce(0, (a, b) -> a | b);
    int[] fields =
        IntStream.range(0, indexes.length).filter(field -> (used >> field & 1) != 0).toArray();
    for (int field : fields) {
      indexes[field] =
          indexes[field] == null ? allFields.get(field).indexer().apply(filters) : indexes[field];
    }
    return fields;
  }

  /**
   * Makes one group of the members if that is small enough, or else tries each half.
   *
   * @param rest takes them if there are groups enough
   */
  private void group(List<Integer> members, List<Filter> filters, List<Integer> rest) {
    if (groups.size() == MAX_GROUPS || columns > MAX_COLUMNS) {
      rest.addAll(members);
      return;
    }
    int[] own = members.stream().mapToInt(filter -> filter).toArray();
    int[] fields = indexFields(own, filters);
    FilterGroup group = FilterGroup.of(own, fields, indexes, classes(), own.length + spareClasses);
    if (group == null) {
      group(members.subList(0, members.size() / 2), filters, rest);
      group(members.subList(members.size() / 2, members.size()), filters, rest);
      return;
    }
    groups.add(group);
    columns += IntStream.of(fields).map(field -> indexes[field].intervals()).sum();
    spareClasses -= group.classes() - members.size();
    IntStream.range(0, group.classes()).mapToObj(group::filtersOf).forEach(filtersOfClass::add);
  }

  public int classes() {
    return filtersOfClass.size();
  }

  /** The filters' places in the list that it was made from. */
  public IntStream filtersOf(int someClass) {
    return IntStream.of(filtersOfClass.get(someClass));
  }

  /**
   * A record that all of these recognize has the example's family, and its classes. They are chosen
   * to suit the example's batch.
   */
  public List<Likeness> likenessTo(RecordBatch batch, int row) {
    List<Likeness> all = new ArrayList<>();
    int[] numbers = new int[RecordBatch.CAPACITY];
    int[] rest = new int[RecordBatch.CAPACITY + Lanes.PADDING];
    for (FieldIndex index : indexes) {
      if (index != null) {
        index.lookUp(batch, row, row + 1, numbers, rest);
        int own = numbers[row];
        List<Likeness> narrow = index.narrowLikeness(batch, row, own);
        all.addAll(
            Likeness.fitMostOf(narrow, batch)
                ? narrow
                : index.wideLikeness(batch, row, own, index.unlike(own, testedFields.length)));
      }
    }
    // One loop compares all the bits of the header.
    long headerMask = Header.V6;
    for (Iterator<Likeness> each = all.iterator(); each.hasNext(); ) {
      if (each.next() instanceof Likeness.SameBits same && same.column().equals(Likeness.HEADERS)) {
        headerMask |= same.mask();
        each.remove();
      }
    }
    all.add(Likeness.ofHeader(headerMask, batch.header[row]));
    return all;
  }

  public void classify(RecordBatch batch, int from, int to, Scratch scratch, Sink sink) {
    if (scratch.numbersOfField.length < indexes.length) {
      scratch.numbersOfField = new int[indexes.length][RecordBatch.CAPACITY];
    }
    for (int field = 0; field < indexes.length; field++) {
      if (indexes[field] != null) {
        indexes[field].lookUp(batch, from, to, scratch.numbersOfField[field], scratch.hits);
      }
    }
    for (int i = 0; i < groups.size(); i++) {
      int count =
          groups.get(i).classify(scratch.numbersOfField, from, to, scratch.states, scratch.hits);
      sink.matched(scratch.hits, count);
    }
    for (int i = 0; i < vectorGroups.size(); i++) {
      vectorGroups
          .get(i)
          .classify(scratch.numbersOfField, from, to, scratch.holding, scratch.hits, sink);
    }
  }
}
