package org.highwater.wire.config;

/** Bad configuration. The message is one line: {@code file:line:column: what is wrong}. */
public final class ConfigException extends IllegalArgumentException {
  public ConfigException(String message) {
    super(message);
  }
}
