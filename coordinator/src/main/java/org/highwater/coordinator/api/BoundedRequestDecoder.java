package org.highwater.coordinator.api;

import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;

/**
 * Vert.x's decoder, with a limit on the number of a request's header fields. Its own limit is on
 * their bytes, but a field of three bytes takes over a hundred on the heap.
 */
final class BoundedRequestDecoder extends VertxHttpRequestDecoder {
  /** Eight times Vert.x's default. Chosen by hand. */
  static final int MAX_REQUEST_LINE_BYTES = 32 * 1024;

  /** Trailers count too. Apache's httpd and Tomcat allow as many. */
  private static final int MAX_FIELDS = 100;

  private int fields;

  BoundedRequestDecoder() {
    super(new Http1ServerConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES));
  }

  @Override
  protected HttpMessage createMessage(String[] requestLine) {
    fields = 0;
    return super.createMessage(requestLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++fields > MAX_FIELDS) {
      throw new TooLongHttpHeaderException("more than " + MAX_FIELDS + " header fields");
    }
    return super.splitHeaderName(line, start, length);
  }
}
