/** Finds the filters that each record matches. */
package org.highwater.agent.classify;
