package org.highwater.coordinator.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.coordinator.api.call.Reply;

/** The web console, from {@code console/} on the class path. */
final class ConsoleFiles {
  /** No segment starts with a dot, so no path leads out of the folder. */
  private static final Pattern FILE = Pattern.compile("(?:/\\w[\\w.-]{0,80}){1,6}\\.(\\w+)");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "mjs", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "txt", "text/plain; charset=utf-8",
          "json", "application/json",
          "svg", "image/svg+xml",
          "png", "image/png",
          "ico", "image/x-icon",
          "woff2", "font/woff2");

  Optional<Reply> find(String path) {
    Matcher file = FILE.matcher(path.equals("/") ? "/index.html" : path);
    if (!file.matches() || !TYPES.containsKey(file.group(1))) {
      return Optional.empty();
    }
    try (InputStream in = getClass().getResourceAsStream("/console" + file.group())) {
      return in == null
          ? Optional.empty()
          : Optional.of(Reply.of(TYPES.get(file.group(1)), in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
