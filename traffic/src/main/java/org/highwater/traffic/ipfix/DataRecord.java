package org.highwater.traffic.ipfix;

/** A cursor over the records of one set of IPFIX or NetFlow v9. It begins before the first. */
public final class DataRecord {
  private final Template template;
  private final byte[] bytes;
  private final int setEnd;
  private int at;
  private int end;

  public DataRecord(Template template, byte[] bytes, int setStart, int setEnd) {
    this.template = template;
    this.bytes = bytes;
    this.setEnd = setEnd;
    end = setStart;
  }

  /** Moves to the next record, unless only padding is left. */
  public boolean next() {
    at = end;
    if (at + template.shortestRecord() > setEnd) {
      return false;
    }
    end = template.locate(bytes, at, setEnd);
    return true;
  }

  public Template template() {
    return template;
  }

  public byte[] bytes() {
    return bytes;
  }

  /** Where the record begins, or after the last, the padding. */
  public int at() {
    return at;
  }

  public boolean has(Element element) {
    return template.has(element);
  }

  /** An integer element, or 0 if the template lacks it. */
  public long value(Element element) {
    return template.value(element, bytes, at);
  }

  /** Whether the element has the largest value that its field can hold. */
  public boolean isAtMaximum(Element element) {
    return has(element) && value(element) == template.mask(element);
  }

  /** Whether any standard counter of a flow's packets or bytes is above 0, in either direction. */
  public boolean hasTraffic() {
    long forward = value(Element.PACKETS) | value(Element.BYTES);
    return (forward | value(Element.OUT_PACKETS) | value(Element.OUT_BYTES)) != 0
        || template.otherCounters().showTraffic(/* reverse= */ false, this)
        || hasReverseTraffic();
  }

  /** The same of its replies alone. */
  public boolean hasReverseTraffic() {
    return (value(Element.REVERSE_PACKETS) | value(Element.REVERSE_BYTES)) != 0
        || template.otherCounters().showTraffic(/* reverse= */ true, this);
  }

  /** A hash of what an options record is about. */
  public long scope() {
    return template.scope(bytes, at);
  }
}
