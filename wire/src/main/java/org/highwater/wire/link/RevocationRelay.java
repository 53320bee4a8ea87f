package org.highwater.wire.link;

import java.util.List;
import java.util.function.Predicate;
import org.highwater.core.revocation.Revocation;
import org.highwater.core.revocation.Revocations;
import org.highwater.wire.message.RevocationNews;

/**
 * One end of the exchange of signed revocations over a connection between a switch and a
 * coordinator. Each end tells the digest of its set. While the digests differ, it sends its own
 * revocations, a few at a time and each at most once. So ends that agree send almost nothing.
 */
public final class RevocationRelay {
  private final Revocations known;
  private final int perMessage;
  private int forgeriesAllowed;
  private int sent;
  private long toldDigest;
  private long peerDigest;

  private RevocationRelay(Revocations known, int perMessage, int forgeriesAllowed) {
    this.known = known;
    this.perMessage = perMessage;
    this.forgeriesAllowed = forgeriesAllowed;
  }

  /**
   * A coordinator's end. Checking a signature takes the report thread about a millisecond, so it
   * stops listening to a switch that has sent 16 false ones. Both numbers were chosen by hand.
   */
  public static RevocationRelay toSwitch(Revocations known) {
    return new RevocationRelay(known, 8, 16);
  }

  /** A switch's end. Three revocations fit in a message that needs no credit. */
  public static RevocationRelay toCoordinator(Revocations known) {
    return new RevocationRelay(known, 3, Integer.MAX_VALUE);
  }

  /**
   * Sends what is due, if anything is.
   *
   * @param sender returns false if it has no room, and is then offered the same again
   */
  public void tell(Predicate<RevocationNews> sender) {
    Revocations.Signed own = known.signed();
    if (own.digest() == peerDigest) {
      sent = own.list().size();
    }
    int end = Math.min(own.list().size(), sent + perMessage);
    if (end == sent && own.digest() == toldDigest) {
      return;
    }
    List<String> lines = own.list().subList(sent, end).stream().map(Revocation::line).toList();
    if (sender.test(
        RevocationNews.newBuilder().setDigest(own.digest()).addAllLines(lines).build())) {
      sent = end;
      toldDigest = own.digest();
    }
  }

  public void hear(RevocationNews news) {
    peerDigest = news.getDigest();
    for (String line : news.getLinesList()) {
      if (forgeriesAllowed > 0) {
        forgeriesAllowed -= Revocation.parseSigned(line).map(List::of).map(known::learn).orElse(1);
      }
    }
  }
}
