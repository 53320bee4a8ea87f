package org.highwater.cli.remote;

import org.highwater.client.HighwaterException;
import org.highwater.client.ProblemException;

/** What a script can tell from how a command ended. 0 is success, and 1 any other failure. */
public final class ExitCodes {
  /** The arguments or the query are malformed. */
  public static final int MALFORMED = 2;

  /** The query does not fit the budgets or its owner's quota. */
  public static final int REFUSED = 3;

  /** No coordinator gave a definite reply, so a change may or may not have been saved. */
  public static final int UNAVAILABLE = 4;

  /** The token is not valid, or may not do this. */
  public static final int DENIED = 5;

  /** It does not exist, or is past retention. */
  public static final int NOT_FOUND = 6;

  /** The command worked, and found that something is not as it should be. */
  public static final int ATTENTION = 7;

  private ExitCodes() {}

  public static int of(HighwaterException failure) {
    if (!(failure instanceof ProblemException problem)) {
      return UNAVAILABLE;
    }
    return switch (problem.status()) {
      case 400, 413 -> MALFORMED;
      case 422 -> REFUSED;
      case 401, 403 ->
          problem.problem().path("code").asText().equals("over_quota") ? REFUSED : DENIED;
      case 404, 410 -> NOT_FOUND;
      case 429 -> UNAVAILABLE;
      default -> 1;
    };
  }
}
