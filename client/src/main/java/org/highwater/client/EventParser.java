package org.highwater.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.highwater.core.json.SplitAnswer;
import org.jspecify.annotations.Nullable;

/** Cuts one connection's bytes into server-sent events. An unfinished event is never handed on. */
final class EventParser {
  /** Either argument is null where the event has no such field. */
  interface Sink {
    void onEvent(@Nullable String id, @Nullable SplitAnswer answer);
  }

  private static final byte[] DATA = "data:".getBytes(UTF_8);
  private static final byte[] ID = "id:".getBytes(UTF_8);
  private static final byte[] EVENT = "event:".getBytes(UTF_8);

  private final Sink sink;
  private final ByteArrayOutputStream unfinishedLine = new ByteArrayOutputStream();
  private @Nullable String id;
  private byte @Nullable [] data;
  private String type = "";
  private byte @Nullable [] switches;

  EventParser(Sink sink) {
    this.sink = sink;
  }

  void accept(byte[] bytes, int length) {
    int start = 0;
    for (int end = 0; end < length; end++) {
      if (bytes[end] != '\n') {
        continue;
      }
      if (unfinishedLine.size() == 0) {
        line(bytes, start, end);
      } else {
        unfinishedLine.write(bytes, start, end - start);
        line(unfinishedLine.toByteArray(), 0, unfinishedLine.size());
        unfinishedLine.reset();
      }
      start = end + 1;
    }
    unfinishedLine.write(bytes, start, length - start);
  }

  private void line(byte[] bytes, int start, int newline) {
    int end = newline > start && bytes[newline - 1] == '\r' ? newline - 1 : newline;
    byte[] value;
    if (start == end) {
      if (type.equals("switches") && data != null && data.length > 1) {
        switches = SplitAnswer.listsOf(data);
      } else if (id != null || data != null) {
        boolean isAnswer = type.isEmpty() || type.equals("message") || type.equals("answer");
        sink.onEvent(id, isAnswer && data != null ? SplitAnswer.streamed(data, switches) : null);
      }
      id = null;
      data = null;
      type = "";
    } else if ((value = value(DATA, bytes, start, end)) != null) {
      data = data == null ? value : joinLines(data, value);
    } else if ((value = value(ID, bytes, start, end)) != null) {
      id = new String(value, UTF_8);
    } else if ((value = value(EVENT, bytes, start, end)) != null) {
      type = new String(value, UTF_8);
    }
  }

  private static byte @Nullable [] value(byte[] field, byte[] bytes, int start, int end) {
    int from = start + field.length;
    if (from > end || !Arrays.equals(bytes, start, from, field, 0, field.length)) {
      return null;
    }
    return Arrays.copyOfRange(bytes, from < end && bytes[from] == ' ' ? from + 1 : from, end);
  }

  private static byte[] joinLines(byte[] first, byte[] second) {
    byte[] both = Arrays.copyOf(first, first.length + 1 + second.length);
    both[first.length] = '\n';
    System.arraycopy(second, 0, both, first.length + 1, second.length);
    return both;
  }
}
