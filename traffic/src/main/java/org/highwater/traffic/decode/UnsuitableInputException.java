package org.highwater.traffic.decode;

/** Live input of a kind that cannot give right answers. The message says what to change. */
public final class UnsuitableInputException extends IllegalArgumentException {
  public UnsuitableInputException(String problem) {
    super(problem);
  }
}
