/**
 * The part of a record's way that needs no counter, and so can run ahead on other threads. Start at
 * {@code Selector}.
 */
package org.highwater.agent.select;
