/**
 * The switch. {@code Switch} drives select, count and report from one thread; {@code SwitchHost}
 * gives it that thread and its sockets.
 */
package org.highwater.agent;
