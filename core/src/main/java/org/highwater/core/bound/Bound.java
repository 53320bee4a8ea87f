package org.highwater.core.bound;

/**
 * Turns what was observed for a key into an interval for its true value. With probability at least
 * {@code 1 - delta}, for all keys at once: a key observed at {@code x} or more is truly at least
 * {@code lower(x)}, and one observed at {@code x} or less is truly at most {@code upper(x)}.
 *
 * <p>docs/accuracy.md has the proofs.
 */
public interface Bound {
  double lower(long observed);

  double upper(long observed);

  /** A best guess, which rises with the observation and may fall outside the interval. */
  double estimate(long observed);

  /** No key's true value is larger. */
  double most();

  /**
   * A bound that holds on the same event as this one, so at no cost in delta, and is as tight or
   * tighter for keys of about this size.
   */
  default Bound tunedTo(double value) {
    return this;
  }

  /** Two bounds that hold on one event. */
  record Both(Bound one, Bound other) implements Bound {
    @Override
    public double lower(long observed) {
      return Math.max(one.lower(observed), other.lower(observed));
    }

    @Override
    public double upper(long observed) {
      return Math.min(one.upper(observed), other.upper(observed));
    }

    @Override
    public double estimate(long observed) {
      return one.estimate(observed);
    }

    @Override
    public double most() {
      return one.most();
    }
  }

  /**
   * The bound of a distinct count whose pairs were hashed in several ways. A pair then counts from
   * once to so many times.
   */
  record Repeated(Bound counted, long times) implements Bound {
    @Override
    public double lower(long observed) {
      return Math.floor(counted.lower(observed) / times);
    }

    @Override
    public double upper(long observed) {
      return counted.upper(observed);
    }

    @Override
    public double estimate(long observed) {
      return counted.estimate(observed);
    }

    @Override
    public double most() {
      return counted.most();
    }
  }
}
