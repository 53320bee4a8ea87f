package org.highwater.state.store;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.function.BiConsumer;
import org.highwater.core.json.SplitAnswer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link Table#ANSWERS}. Every answer names its contributors and the switches that it
 * lacks. When those are scattered over a large fleet, that takes up to 100 kB, and is the same in
 * thousands of answers. So a long list is stored once, in a row of query 0 that its digest names,
 * and expires with its epoch. The answer's own row is then:
 *
 * <pre>
 * byte 0    16 bytes digest    4 bytes offset of the list    the JSON without the list
 * </pre>
 *
 * Any other row is the JSON as it is. One thread may put, and any may read.
 */
public final class AnswerTable {

  private static final byte SHARES = 0;
  private static final int DIGEST_BYTES = 16;
  private static final int HEAD_BYTES = 1 + DIGEST_BYTES + Integer.BYTES;

  /** Two revisions of each epoch that can still be revised, and a few more. */
  private static final int CACHED_LISTS = 32;

  private final Tables store;

  /** By key, the least recently used first. Answers that are read together then share an array. */
  private final LinkedHashMap<ByteBuffer, byte[]> latelyRead = new LinkedHashMap<>(16, 0.75f, true);

  private byte[] lastList = {};
  private byte[] lastDigest = {};

  public AnswerTable(Tables store) {
    this.store = store;
  }

  /** Returns what puts answers, by their keys, into these changes. */
  public BiConsumer<byte[], SplitAnswer> writerTo(Changes changes) {
    Set<ByteBuffer> listsPut = new HashSet<>();
    return (key, answer) -> {
      if (answer.isWhole()) {
        changes.put(Table.ANSWERS, key, answer.rest());
        return;
      }
      if (!Arrays.equals(lastList, answer.lists())) {
        lastList = answer.lists();
        lastDigest = digest(lastList);
      }
      byte[] listKey = listKey(key, lastDigest);
      if (listsPut.add(ByteBuffer.wrap(listKey))) {
        changes.put(Table.ANSWERS, listKey, lastList);
      }
      ByteBuffer row = ByteBuffer.allocate(HEAD_BYTES + answer.rest().length);
      row.put(SHARES).put(lastDigest).putInt(answer.listsAt()).put(answer.rest());
      changes.put(Table.ANSWERS, key, row.array());
    };
  }

  /** Null if there is none, or if it expired while it was read. */
  public @Nullable SplitAnswer read(byte[] key) {
    byte[] row = store.get(Table.ANSWERS, key);
    if (row == null) {
      return null;
    }
    if (row.length < HEAD_BYTES || row[0] != SHARES) {
      return SplitAnswer.whole(row);
    }
    byte[] list = readList(listKey(key, Arrays.copyOfRange(row, 1, 1 + DIGEST_BYTES)));
    int listAt = ByteBuffer.wrap(row).getInt(1 + DIGEST_BYTES);
    return list == null
        ? null
        : new SplitAnswer(Arrays.copyOfRange(row, HEAD_BYTES, row.length), listAt, list);
  }

  private synchronized byte @Nullable [] readList(byte[] key) {
    byte[] list =
        latelyRead.computeIfAbsent(ByteBuffer.wrap(key), _ -> store.get(Table.ANSWERS, key));
    if (latelyRead.size() > CACHED_LISTS) {
      latelyRead.pollFirstEntry();
    }
    return list;
  }

  private static byte[] listKey(byte[] answerKey, byte[] digest) {
    byte[] prefix = Keys.of(Keys.part(answerKey, 0), 0);
    return ByteBuffer.allocate(prefix.length + digest.length).put(prefix).put(digest).array();
  }

  private static byte[] digest(byte[] list) {
    try {
      return Arrays.copyOf(MessageDigest.getInstance("SHA-256").digest(list), DIGEST_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
