/** Samples of a switch's traffic, for admission. No answer depends on them. */
package org.highwater.agent.stats;
