package org.highwater.state.alert;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.state.message.AlertDestination;

/**
 * Treats everything after a URL's host and port as a secret. A chat or paging service gives each
 * customer a URL that is a credential in itself, and nothing in a URL shows whether it is one.
 */
public final class DestinationUrls {
  /** What stands in a secret's place. */
  public static final String MASK = "REDACTED";

  private static final Pattern SERVER = Pattern.compile("https?://[^/?#]*");

  private static final Pattern PRIVATE =
      Pattern.compile("https://.*|http://(localhost|127(\\.\\d+){3}|\\[::1])(:\\d*)?([/?#].*)?");

  private DestinationUrls() {}

  public static String masked(String url) {
    return hasSecret(url) ? serverOf(url) + "/" + MASK : url;
  }

  /** The part before the path; all of a text that is no URL. */
  public static String serverOf(String url) {
    Matcher server = SERVER.matcher(url);
    return server.lookingAt() ? server.group() : url;
  }

  public static boolean hasSecret(String url) {
    return !url.substring(serverOf(url).length()).matches("/?");
  }

  /** Whether requests to it are encrypted, or stay on the machine. */
  public static boolean isPrivate(String url) {
    return PRIVATE.matcher(url).matches();
  }

  public static boolean exposesSecret(AlertDestination destination) {
    return !isPrivate(destination.getUrl())
        && (!destination.getCredential().isEmpty() || hasSecret(destination.getUrl()));
  }
}
