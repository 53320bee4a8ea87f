/**
 * The part of a record's way that needs no counter, and so can run ahead on other threads. Start at
 * {@code BatchSampler}.
 */
package org.highwater.agent.sample;
