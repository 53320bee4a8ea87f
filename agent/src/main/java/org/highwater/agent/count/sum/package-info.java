/**
 * Counts bytes and packets by key, spending each measurement's credit of error to stay small. Start
 * at {@code SumCounter}.
 */
package org.highwater.agent.count.sum;
