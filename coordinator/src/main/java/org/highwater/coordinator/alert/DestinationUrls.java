package org.highwater.coordinator.alert;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.highwater.state.message.AlertDestination;

/**
 * The secrets in destinations' URLs. A chat or paging service gives each customer a URL that is a
 * credential in itself.
 */
public final class DestinationUrls {
  /** What stands in a secret's place. */
  public static final String MASK = "REDACTED";

  /**
   * The value of a parameter that is named as credentials are, a run of 16 characters or more that
   * is not just lower-case words, or one of 8 or more in which a letter follows a digit.
   */
  private static final Pattern SECRET =
      Pattern.compile(
          "(?<=(?i:token|key|secret|sig|signature|password|auth|code)=)[^&#]+"
              + "|(?<![\\w%+~-])(?=[\\w%+~-]*[A-Z0-9])[\\w%+~-]{16,}"
              + "|(?<![\\w%+~-])(?=\\p{Alnum}{8})(?=\\p{Alnum}*\\d\\p{Alpha})[\\w-]{8,}");

  private static final Pattern SERVER = Pattern.compile("https?://[^/?#]*");

  private static final Pattern PRIVATE =
      Pattern.compile("https://.*|http://(localhost|127(\\.\\d+){3}|\\[::1])([:/?].*)?");

  private DestinationUrls() {}

  public static String masked(AlertDestination destination) {
    String url = destination.getUrl();
    if (destination.getSecretUrl()) {
      return serverOf(url) + "/" + MASK;
    }
    int end = serverOf(url).length();
    return url.substring(0, end) + SECRET.matcher(url.substring(end)).replaceAll(MASK);
  }

  /** The part before the path; all of a text that is no URL. */
  public static String serverOf(String url) {
    Matcher server = SERVER.matcher(url);
    return server.lookingAt() ? server.group() : url;
  }

  public static boolean hasSecret(AlertDestination destination) {
    return !masked(destination).equals(destination.getUrl());
  }

  /** Whether requests to it are encrypted, or stay on the machine. */
  public static boolean isPrivate(String url) {
    return PRIVATE.matcher(url).matches();
  }

  public static boolean exposesSecret(AlertDestination destination) {
    return !isPrivate(destination.getUrl())
        && (!destination.getBearerToken().isEmpty() || hasSecret(destination));
  }
}
