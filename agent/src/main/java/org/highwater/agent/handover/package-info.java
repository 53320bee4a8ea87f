/** Hands a switch's undelivered reports on to the process that follows it. */
package org.highwater.agent.handover;
