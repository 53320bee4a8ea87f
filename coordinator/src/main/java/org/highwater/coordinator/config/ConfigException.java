package org.highwater.coordinator.config;

/** Bad configuration. The message is one line: {@code file:line:column: what is wrong}. */
public final class ConfigException extends RuntimeException {
  public ConfigException(String message) {
    super(message);
  }
}
