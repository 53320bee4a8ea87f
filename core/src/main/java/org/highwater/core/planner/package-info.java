/** Chooses a new query's measurement. */
package org.highwater.core.planner;
