/** Sorts records into classes, by the filters that they match. */
package org.highwater.agent.classify;
