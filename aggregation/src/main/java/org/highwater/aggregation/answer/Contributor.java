package org.highwater.aggregation.answer;

import static java.util.Objects.requireNonNull;

import org.highwater.aggregation.store.Contribution;
import org.highwater.wire.frame.EpochTrailer;

/** A switch whose reports of an epoch are whole, and how it measured them. */
public record Contributor(int device, EpochTrailer seal) {
  public static Contributor of(Contribution whole) {
    return new Contributor(whole.device(), requireNonNull(whole.seal()));
  }
}
