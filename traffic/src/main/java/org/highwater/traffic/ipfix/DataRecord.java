package org.highwater.traffic.ipfix;

/** One record of IPFIX or NetFlow v9. It can be read until its template locates the next. */
@SuppressWarnings("ArrayRecordComponent") // It is a view of a datagram, and is never compared.
public record DataRecord(Template template, byte[] bytes, int at) {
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

  /** A hash of what an options record is about. */
  public long scope() {
    return template.scope(bytes, at);
  }
}
